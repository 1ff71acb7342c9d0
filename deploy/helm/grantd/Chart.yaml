apiVersion: v2
name: grantd
description: A replicated permission service whose answers are never stale
type: application
version: 0.6.0
appVersion: 0.6.0
# The pods use sidecar containers and the sleep action.
kubeVersion: ">=1.30.0-0"
