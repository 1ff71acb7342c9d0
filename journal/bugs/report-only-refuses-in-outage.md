# In report-only mode, Caddy and Kubernetes refused requests while the cluster could not decide

Found by a model that tested version 0.5.0.

- **Symptom.** Caddy answered 503, and the Kubernetes webhook turned RBAC's 403 into 500.
- **Cause.** The health check stayed on the enforcing path. The webhook returned the error before it tested the mode.
- **Fix.** The Caddyfile names the path once, and its health check follows it. The webhook gives no opinion for the errors that a proxy ignores in that mode.
- **Test.** `TestReverseProxiesFailOverAndRecover`.
