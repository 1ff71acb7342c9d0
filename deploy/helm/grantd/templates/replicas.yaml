{{- $nodeFiles := include "grantd.nodeFiles" . }}
{{- /* A recovery starts no pod after the last voter. */}}
{{- $podCount := 0 }}
{{- range $ordinal, $node := .Values.deployment.nodes }}
  {{- range $node.config.nodes }}
    {{- if and (eq .name $node.config.node) (or .voter (not $.Values.recovery.args)) }}{{ $podCount = add1 $ordinal }}{{ end }}
  {{- end }}
{{- end }}
# Every machine that runs a node can read this Secret, so it has no private key. Those are on each node's own volume.
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-nodes
  namespace: {{ quote .Release.Namespace }}
  labels: {{ include "grantd.replicaLabels" . }}
data:
  {{- with .Values.deployment.foundingDeadline }}
  founding-deadline: {{ b64enc . }}
  {{- end }}
  {{- trim $nodeFiles | nindent 2 }}
---
# It has no role. Any service account can read the keys that verify the agents' tokens.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  namespace: {{ quote .Release.Namespace }}
  labels: {{ include "grantd.replicaLabels" . }}
automountServiceAccountToken: {{ not (empty .Values.serviceAccountIssuers) }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  namespace: {{ quote .Release.Namespace }}
  labels: {{ include "grantd.replicaLabels" . }}
spec:
  maxUnavailable: 1
  # In an outage no pod is ready, and evicting them would turn it into a cold start.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {{ include "grantd.replicaLabels" . }}
---
# Voters and check replicas share one StatefulSet, so that an update restarts one node at a time.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  namespace: {{ quote .Release.Namespace }}
  labels: {{ include "grantd.replicaLabels" . }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ $podCount }}
  # No replica becomes ready alone.
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector:
    matchLabels: {{ include "grantd.replicaLabels" . }}
  template:
    metadata:
      labels: {{ include "grantd.replicaLabels" . }}
      annotations: {{ merge (dict "checksum/node-files" (sha256sum $nodeFiles)) .Values.podAnnotations | toJson }}
    spec:
      serviceAccountName: {{ .Release.Name }}
      enableServiceLinks: false
      imagePullSecrets: {{ include "grantd.pullSecrets" . }}
      priorityClassName: {{ quote .Values.priorityClassName }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ include "grantd.replicaLabels" . }}
      initContainers:
        - name: prepare
          image: {{ include "grantd.image" . | quote }}
          args: [prepare-pod, $(POD_NAME), /etc/grantd-nodes, /etc/grantd]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          resources:
            requests: {cpu: 50m, memory: 64Mi}
          securityContext: { {{- include "grantd.containerSecurity" . -}} }
          volumeMounts:
            - {name: all-nodes, mountPath: /etc/grantd-nodes, readOnly: true}
            - {name: node, mountPath: /etc/grantd}
            - {name: state, mountPath: /var/lib/grantd}
        {{- if .Values.recovery.args }}
        - name: recovery
          image: {{ include "grantd.image" . | quote }}
          args: {{ append .Values.recovery.args "--config=/etc/grantd/config.json" | toJson }}
          resources: {{ toJson .Values.resources }}
          securityContext: { {{- include "grantd.containerSecurity" . -}} }
          volumeMounts:
            - {name: node, mountPath: /etc/grantd}
            - {name: state, mountPath: /var/lib/grantd}
            - {name: temporary, mountPath: /tmp}
            - {name: recovery, mountPath: /recovery, readOnly: true}
        {{- end }}
        - name: witness
          image: {{ include "grantd.image" . | quote }}
          restartPolicy: Always
          args: [witness, --config, /etc/grantd/config.json]
          resources:
            requests: {cpu: 50m, memory: 64Mi}
          securityContext: { {{- include "grantd.containerSecurity" . -}} }
          volumeMounts:
            - {name: node, mountPath: /etc/grantd}
      containers:
        - name: replica
          image: {{ include "grantd.image" . | quote }}
          args: [serve, --config, /etc/grantd/config.json]
          env:
            - {name: GRANTD_CORE_COUNT, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: https, containerPort: 7401}
            - {name: peer, containerPort: 7402}
          resources: {{ toJson .Values.resources }}
          # The replica listens only after it has loaded its state.
          startupProbe:
            httpGet: {path: /healthz, port: 7401, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /healthz, port: 7401, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: 7401, scheme: HTTPS}
            periodSeconds: 2
          lifecycle:
            # Services stop sending new connections to the pod meanwhile.
            preStop:
              sleep: {seconds: 3}
          securityContext: { {{- include "grantd.containerSecurity" . -}} }
          volumeMounts:
            - {name: node, mountPath: /etc/grantd}
            - {name: state, mountPath: /var/lib/grantd}
            - {name: temporary, mountPath: /tmp}
            {{- range $index, $name := .Values.secretNames }}
            - {name: secret-{{ $index }}, mountPath: /etc/grantd-secrets/{{ $name }}, readOnly: true}
            {{- end }}
      volumes:
        - {name: all-nodes, secret: {secretName: {{ .Release.Name }}-nodes}}
        - {name: node, emptyDir: {medium: Memory}}
        - {name: temporary, emptyDir: {}}
        {{- if .Values.recovery.args }}
        - {{ merge (dict "name" "recovery") .Values.recovery.volume | toJson }}
        {{- end }}
        {{- range $index, $name := .Values.secretNames }}
        - {name: secret-{{ $index }}, secret: {secretName: {{ quote $name }}}}
        {{- end }}
  # storage.yaml creates the claims. One from this template never binds, because its volume could be in the wrong zone.
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        storageClassName: grantd-claim-was-deleted
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 1Gi}
