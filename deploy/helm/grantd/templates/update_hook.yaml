{{- /* Without a ready pod, or without the StatefulSet while a volume is replaced, an update has no service to protect. */}}
{{- if dig "status" "readyReplicas" 0 (lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name) }}
# Kubernetes restarts the first pod of an update regardless of the others, and knows nothing of other regions.
apiVersion: v1
kind: Pod
metadata:
  name: {{ .Release.Name }}-wait-for-spare-voter
  namespace: {{ quote .Release.Namespace }}
  labels: {app.kubernetes.io/name: grantd, app.kubernetes.io/instance: {{ quote .Release.Name }}, app.kubernetes.io/component: hook}
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  restartPolicy: Never
  serviceAccountName: {{ .Release.Name }}
  automountServiceAccountToken: false
  enableServiceLinks: false
  imagePullSecrets: {{ include "grantd.pullSecrets" . }}
  priorityClassName: {{ quote .Values.priorityClassName }}
  nodeSelector: {{ toJson .Values.nodeSelector }}
  tolerations: {{ toJson .Values.tolerations }}
  securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532}
  containers:
    - name: wait
      image: {{ include "grantd.image" . | quote }}
      args:
        - wait-for-spare-voter
        - {{ quote .Release.Name }}
        - {{ print "--authorities=" .Values.deployment.authorities | toJson }}
        {{- $voters := list }}
        {{- $checkReplicas := list }}
        {{- range (first .Values.deployment.nodes).config.nodes }}
          {{- $node := printf "%s=%s" .name .http_url }}
          {{- if .voter }}{{ $voters = append $voters $node }}{{ else }}{{ $checkReplicas = append $checkReplicas $node }}{{ end }}
        {{- end }}
        - {{ join "," $voters | print "--voters=" | quote }}
        {{- if $checkReplicas }}
        - {{ join "," $checkReplicas | print "--check-replicas=" | quote }}
        {{- end }}
      resources:
        requests: {cpu: 50m, memory: 64Mi}
      securityContext: { {{- include "grantd.containerSecurity" . -}} }
{{- end }}
