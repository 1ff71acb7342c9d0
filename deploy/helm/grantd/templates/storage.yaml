{{- /* The pods of a StatefulSet share one template, so only a pod's own volume can tie it to an availability zone. */}}
{{- $provisioner := required "storage.provisioner is required: a CSI driver, such as ebs.csi.aws.com" .Values.storage.provisioner }}
{{- $topologyKeys := dict "ebs.csi.aws.com" "topology.ebs.csi.aws.com/zone" "pd.csi.storage.gke.io" "topology.gke.io/zone" "disk.csi.azure.com" "topology.disk.csi.azure.com/zone" }}
{{- $topologyKey := coalesce .Values.storage.topologyKey (get $topologyKeys $provisioner) "topology.kubernetes.io/zone" }}
{{- $zonesByClass := dict }}
{{- range $node := .Values.deployment.nodes }}
  {{- $zone := $node.config.zone }}
  {{- if eq $.Values.availabilityZoneField "site" }}
    {{- range $node.config.nodes }}{{ if eq .name $node.config.node }}{{ $zone = .site }}{{ end }}{{ end }}
  {{- end }}
  {{- $zone = required (printf "node %q has no zone, expected one because availabilityZoneField is \"zone\"" $node.config.node) $zone }}
  {{- $class := printf "%s.%s.%s" $.Release.Namespace $.Release.Name $zone | lower | replace "_" "-" }}
  {{- $_ := set $zonesByClass $class $zone }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: state-{{ $node.config.node }}
  namespace: {{ quote $.Release.Namespace }}
  labels: {{ include "grantd.replicaLabels" $ }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  storageClassName: {{ $class }}
  accessModes: [ReadWriteOncePod]
  resources:
    requests: {storage: {{ $.Values.storage.size }}}
{{- end }}
{{- range $class, $zone := $zonesByClass }}
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: {{ $class }}
  labels: {{ include "grantd.replicaLabels" $ }}
provisioner: {{ $provisioner }}
{{- /* An update with an empty map would count as a change of this immutable field. */}}
{{- with $.Values.storage.parameters }}
parameters: {{ toJson . }}
{{- end }}
reclaimPolicy: Retain
allowVolumeExpansion: true
volumeBindingMode: WaitForFirstConsumer
allowedTopologies:
  - matchLabelExpressions:
      - {key: {{ $topologyKey }}, values: [{{ quote $zone }}]}
{{- end }}
