# The SDK dropped a check's context at an agent of version 0.4.0

- **Found by:** a model that tested the fixes for version 0.6.0.
- **Symptom:** through such an agent, a check allowed what a condition or a deny rule denies for its context.
- **Cause:** the SDK took each refusal of the field `context` for that of a replica of version 0.4.0, whose cluster has neither. An agent sends the same refusal, and forwards to newer replicas.
- **Fix:** the SDK repeats a request without its context only if the endpoint accepts direct streams, which no agent does.
- **Test:** `TestContextIsOmittedOnlyAtAReplica`.
- **Cost:** a request with a context fails at a replica of version 0.4.0 behind a proxy that terminates TLS, or behind `HTTPS_PROXY`.
