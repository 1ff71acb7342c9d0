{{- define "grantd.replicaLabels" -}}
{app.kubernetes.io/name: grantd, app.kubernetes.io/instance: {{ .Release.Name | quote }}, app.kubernetes.io/component: replica}
{{- end }}

{{- define "grantd.agentLabels" -}}
{app.kubernetes.io/name: grantd, app.kubernetes.io/instance: {{ .Release.Name | quote }}, app.kubernetes.io/component: agent}
{{- end }}

{{- define "grantd.image" -}}
{{ required "image.repository is required: where you pushed the image of deploy/Containerfile" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{- define "grantd.pullSecrets" -}}
[{{ range .Values.image.pullSecrets }}{name: {{ quote . }}}, {{ end }}]
{{- end }}

{{- define "grantd.containerSecurity" -}}
allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}, seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* The public files of all nodes, as a YAML map from NODE.FILE to base64. */}}
{{- define "grantd.nodeFiles" -}}
{{- if kindIs "invalid" .Values.confirmerCount }}
  {{- fail "confirmerCount is required. With 0, each check takes a round trip to another site. With N = 1 or 2 it stays within its site, and you declare that N+1 replicas in different zones of one site are never faulty at the same time. See docs/containers.md." }}
{{- end }}
{{- $fixed := dict
  "confirmer_count" .Values.confirmerCount "service_account_issuers" .Values.serviceAccountIssuers
  "data_directory" "/var/lib/grantd/data" "saved_mark_file" "/var/lib/grantd/witness.mark" }}
{{- range concat (keys $fixed) (list "cluster_id" "node" "zone" "nodes" "trust_record") }}
  {{- if hasKey $.Values.settings . }}{{ fail (printf "settings.%s is not permitted, because the chart sets it" .) }}{{ end }}
{{- end }}
{{- range $ordinal, $node := required "deployment.nodes is required: pass the output of `grantd helm-values` to --values" .Values.deployment.nodes }}
  {{- $name := printf "%s-%d" $.Release.Name $ordinal }}
  {{- if ne $node.config.node $name }}
    {{- fail (printf "node %d is %q, expected its pod's name %q; give `grantd helm-values` the same --release" $ordinal $node.config.node $name) }}
  {{- end }}
  {{- if and (int $.Values.confirmerCount) (not $node.config.zone) }}
    {{- fail (printf "node %q has no zone, expected one because confirmerCount is %v" $name $.Values.confirmerCount) }}
  {{- end }}
  {{- $config := mustMergeOverwrite (deepCopy $node.config) $.Values.settings }}
  {{- range $field, $value := $fixed }}{{ $_ := set $config $field $value }}{{ end }}
{{ $name }}.config.json: {{ toPrettyJson $config | b64enc }}
{{ $name }}.keys-digest: {{ required "the values are from a grantd before 0.6.0 and have all private keys; pass the output of this version's `grantd helm-values`" $node.keysDigest | b64enc }}
  {{- range $fileName, $content := $node.files }}
{{ $name }}.{{ $fileName }}: {{ b64enc $content }}
  {{- end }}
{{- end }}
{{- end }}
