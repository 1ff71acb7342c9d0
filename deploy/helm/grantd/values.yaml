# docs/containers.md explains the installation.

# Required: 0, 1 or 2. A value N above 0 declares that N+1 replicas in different zones of one site are never
# faulty at the same time. Checks then stay within a site. A false declaration can give a stale answer.
confirmerCount: null

# Which field of a node names its availability zone: "site" in one region, and "zone" in three regions.
availabilityZoneField: site

image:
  # Required: where you pushed the image of deploy/Containerfile.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# The chart creates a StorageClass for each availability zone. A node's volume keeps its pod in that zone.
storage:
  # Required: the CSI driver, such as ebs.csi.aws.com, pd.csi.storage.gke.io or disk.csi.azure.com.
  provisioner: ""
  parameters: {}
  # The label by which the driver knows availability zones. The default follows from the three drivers above,
  # and is topology.kubernetes.io/zone for any other.
  topologyKey: ""
  size: 500Gi

# Fields for every node's config.json, such as oidc, scim or webhook.
settings: {}
# The names of Secrets with the files that the settings refer to. Each is mounted at /etc/grantd-secrets/NAME.
secretNames: []

# The Kubernetes clusters whose pods can sign in, as in docs/sign-in.md. The default is this cluster.
serviceAccountIssuers:
  - keys_url: https://kubernetes.default.svc/openid/v1/jwks
    ca_file: /var/run/secrets/kubernetes.io/serviceaccount/ca.crt
    token_file: /var/run/secrets/kubernetes.io/serviceaccount/token
    # An agent's token lasts this long, so an outage of the API server ends none early.
    max_key_age: 1h

# The replica's resources. A CPU limit would pause it in the middle of checks.
resources:
  requests: {cpu: "2", memory: 4Gi}
  limits: {memory: 4Gi}
nodeSelector: {}
tolerations: []
priorityClassName: ""
podAnnotations: {}

# The Service RELEASE-api, which leads to any ready replica.
service:
  type: ClusterIP
  annotations: {}

# One Service for each node, for peers and clients outside this Kubernetes cluster.
nodeServices:
  enabled: false
  type: LoadBalancer
  # NODE_NAME in a value is replaced by the node's name.
  annotations: {}

agent:
  # The site whose replicas the agents prefer. It defaults to the site of the release's nodes, if they have only one.
  site: ""
  # The user IDs of the applications. Root and the agent's own user are always admitted.
  allowedUsers: []
  audience: grantd
  resources:
    requests: {cpu: 100m, memory: 128Mi}
  # Each of these namespaces gets the ConfigMap RELEASE-agent, which has the patch that adds a sidecar.
  sidecarNamespaces: []
  daemonSet:
    enabled: false
    # It must permit hostPath volumes, which the levels "baseline" and "restricted" forbid. The default is the release's.
    namespace: ""
    socketDirectory: /run/grantd-agent
    nodeSelector: {}
    tolerations: []

# A PodMonitor and a PrometheusRule for the Prometheus Operator, and a ConfigMap with the Grafana dashboard.
monitoring:
  enabled: false
  # Required if enabled: a Secret of type kubernetes.io/tls with a client certificate. Its subject needs no role.
  clientSecretName: ""
  labels: {}

# A command of grantd that runs in each voter's pod before its replica starts, such as `backup restore`.
recovery:
  args: []
  # The source of the volume at /recovery, which all voters must be able to read. For example: {persistentVolumeClaim: {claimName: backup}}
  volume: {}

# Required: the output of `grantd helm-values`.
deployment: {}
