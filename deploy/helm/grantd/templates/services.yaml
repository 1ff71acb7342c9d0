# It gives each node the name NODE.RELEASE.NAMESPACE.svc.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  namespace: {{ quote .Release.Namespace }}
  labels: {{ include "grantd.replicaLabels" . }}
spec:
  clusterIP: None
  # Replicas become ready only after they have reached each other.
  publishNotReadyAddresses: true
  selector: {{ include "grantd.replicaLabels" . }}
  ports: [{name: grpc, port: 7400}, {name: https, port: 7401}, {name: peer, port: 7402}]
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-api
  namespace: {{ quote .Release.Namespace }}
  labels: {{ include "grantd.replicaLabels" . }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{ include "grantd.replicaLabels" . }}
  ports: [{name: grpc, port: 7400}, {name: https, port: 7401}]
{{- if .Values.nodeServices.enabled }}
{{- range .Values.deployment.nodes }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .config.node }}
  namespace: {{ quote $.Release.Namespace }}
  labels: {{ include "grantd.replicaLabels" $ }}
  annotations: {{ toJson $.Values.nodeServices.annotations | replace "NODE_NAME" .config.node }}
spec:
  type: {{ $.Values.nodeServices.type }}
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: {{ .config.node }}}
  ports: [{name: grpc, port: 7400}, {name: https, port: 7401}, {name: peer, port: 7402}]
{{- end }}
{{- end }}
