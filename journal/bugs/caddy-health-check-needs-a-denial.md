# The shipped Caddyfile refused every request with a scoped checker or a grant to everyone

Found by a model that tested version 0.5.0.

- **Symptom.** Caddy answered 503, while nginx allowed the same request with the same certificate.
- **Cause.** Its health check asked about the resource `health`, and accepted only 403. A scoped checker may not ask about that resource, and a grant to everyone can allow it.
- **Fix.** The health check uses the application's own settings at the path `/v1/forward-auth/health`, which succeeds for any verdict. Its status is 300, so a proxy that sent requests there would admit none.
- **Cost.** The new Caddyfile needs replicas of version 0.6.0.
- **Test.** `TestProxiesServeWithAScopedCheckerAndAGrantToEveryone`.
