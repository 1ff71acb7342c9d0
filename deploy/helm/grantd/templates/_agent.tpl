{{/* The fields that the sidecar and the DaemonSet's container share. With takesOver, the agent starts beside its predecessor. */}}
{{- define "grantd.agentContainer" -}}
{{- $sites := list }}
{{- range $node := .Values.deployment.nodes }}
  {{- range $node.config.nodes }}{{ if eq .name $node.config.node }}{{ $sites = append $sites .site | uniq }}{{ end }}{{ end }}
{{- end -}}
name: grantd-agent
image: {{ include "grantd.image" . | quote }}
args:
  - agent
  - --directory=/etc/grantd-agent
  - --token-file=/etc/grantd-agent/token
  {{- if or .Values.agent.site (eq (len $sites) 1) }}
  - --site={{ .Values.agent.site | default (first $sites) }}
  {{- end }}
  {{- range .Values.agent.allowedUsers }}
  - --allow-user={{ int64 . }}
  {{- end }}
  {{- if .takesOver }}
  - --takeover-link=/run/grantd-pod/http.sock
  {{- end }}
startupProbe:
  exec:
    command: [/usr/local/bin/grantd, doctor, --agent, {{ if .takesOver }}/run/grantd-pod{{ else }}/run/grantd-agent{{ end }}/http.sock]
  timeoutSeconds: 5
  periodSeconds: 2
  failureThreshold: 60
resources: {{ toJson .Values.agent.resources }}
volumeMounts:
  - {name: grantd-sockets, mountPath: /run/grantd-agent}
  - {name: grantd-credentials, mountPath: /etc/grantd-agent, readOnly: true}
  {{- if .takesOver }}
  - {name: grantd-pod, mountPath: /run/grantd-pod}
  {{- end }}
{{- end }}

{{- define "grantd.agentCredentials" -}}
name: grantd-credentials
projected:
  sources:
    - configMap: {name: {{ .Release.Name }}-agent}
    - serviceAccountToken: {path: token, audience: {{ quote .Values.agent.audience }}, expirationSeconds: 3600}
{{- end }}

{{/* A strategic merge patch for any workload with a pod template. The application starts once the agent can answer. */}}
{{- define "grantd.sidecarPatch" -}}
spec:
  template:
    spec:
      initContainers:
        - {{ include "grantd.agentContainer" . | indent 10 | trim }}
          restartPolicy: Always
          securityContext: {runAsNonRoot: true, runAsUser: 65532, {{ include "grantd.containerSecurity" . }}}
      volumes:
        - {name: grantd-sockets, emptyDir: {medium: Memory}}
        - {{ include "grantd.agentCredentials" . | indent 10 | trim }}
{{- end }}
