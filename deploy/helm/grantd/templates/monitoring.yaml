{{- if .Values.monitoring.enabled }}
{{- $labels := merge (include "grantd.replicaLabels" . | fromYaml) .Values.monitoring.labels }}
{{- $secretName := required "monitoring.clientSecretName is required: a TLS Secret with a client certificate for Prometheus" .Values.monitoring.clientSecretName }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  namespace: {{ quote .Release.Namespace }}
  labels: {{ toJson $labels }}
spec:
  selector:
    matchLabels: {{ include "grantd.replicaLabels" . }}
  podMetricsEndpoints:
    - port: https
      scheme: https
      interval: 15s
      tlsConfig:
        serverName: grantd
        ca:
          configMap: {name: {{ .Release.Name }}-agent, key: ca.crt}
        cert:
          secret: {name: {{ quote $secretName }}, key: tls.crt}
        keySecret: {name: {{ quote $secretName }}, key: tls.key}
      relabelings:
        # The rules and the dashboard select jobs that start with "grantd".
        - {action: replace, targetLabel: job, replacement: grantd-{{ (first .Values.deployment.nodes).config.cluster_id | trunc 8 | lower }}}
        - {action: replace, targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
{{- /* The rules count a cluster's voters, so they would fire in a Prometheus that scrapes only one region. */}}
{{- if eq (len .Values.deployment.nodes) (len .Values.deployment.description.nodes) }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  namespace: {{ quote .Release.Namespace }}
  labels: {{ toJson $labels }}
spec: {{ .Files.Get "files/alerts.yml" | fromYaml | toJson }}
{{- end }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-dashboard
  namespace: {{ quote .Release.Namespace }}
  labels: {{ merge (dict "grafana_dashboard" "1") $labels | toJson }}
data:
  grantd.json: {{ .Files.Get "files/dashboard.json" | toJson }}
{{- end }}
