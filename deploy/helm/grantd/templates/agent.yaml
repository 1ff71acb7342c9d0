{{- $daemonSet := .Values.agent.daemonSet }}
{{- $daemonSetNamespace := $daemonSet.namespace | default .Release.Namespace }}
{{- $namespaces := .Values.agent.sidecarNamespaces }}
{{- if $daemonSet.enabled }}{{ $namespaces = append $namespaces $daemonSetNamespace }}{{ end }}
{{- range append $namespaces .Release.Namespace | uniq }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $.Release.Name }}-agent
  namespace: {{ quote . }}
  labels: {{ include "grantd.agentLabels" $ }}
data:
  ca.crt: {{ toJson $.Values.deployment.authorities }}
  cluster.json: {{ toJson $.Values.deployment.description | quote }}
  sidecar.yaml: |
    {{- include "grantd.sidecarPatch" $ | nindent 4 }}
{{- end }}
{{- if $daemonSet.enabled }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-agent
  namespace: {{ quote $daemonSetNamespace }}
  labels: {{ include "grantd.agentLabels" . }}
automountServiceAccountToken: false
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-agent
  namespace: {{ quote $daemonSetNamespace }}
  labels: {{ include "grantd.agentLabels" . }}
spec:
  # A new agent takes over the sockets before the old one stops.
  updateStrategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {{ include "grantd.agentLabels" . }}
  template:
    metadata:
      labels: {{ include "grantd.agentLabels" . }}
    spec:
      serviceAccountName: {{ .Release.Name }}-agent
      enableServiceLinks: false
      imagePullSecrets: {{ include "grantd.pullSecrets" . }}
      priorityClassName: {{ quote .Values.priorityClassName }}
      nodeSelector: {{ toJson $daemonSet.nodeSelector }}
      tolerations: {{ toJson $daemonSet.tolerations }}
      containers:
        - {{ include "grantd.agentContainer" (merge (dict "takesOver" true) .) | indent 10 | trim }}
          # Only root can write to a directory that the kubelet creates.
          securityContext: {runAsUser: 0, {{ include "grantd.containerSecurity" . }}}
      volumes:
        - name: grantd-sockets
          hostPath: {path: {{ quote $daemonSet.socketDirectory }}, type: DirectoryOrCreate}
        - {name: grantd-pod, emptyDir: {medium: Memory}}
        - {{ include "grantd.agentCredentials" . | indent 10 | trim }}
{{- end }}
