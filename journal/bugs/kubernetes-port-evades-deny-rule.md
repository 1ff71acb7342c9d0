# A port in the name of a Kubernetes service or pod evaded a deny rule

- **Found by:** a model that tested the enforcement points of version 0.5.0.
- **Symptom:** a rule on `services/web/**` did not deny `services/web:80/proxy`, and a grant on it did not allow that request.
- **Cause:** the webhook took `[SCHEME:]NAME[:PORT]` as the object's name.
- **Fix:** a rule on either form denies, and a grant on either allows. Grants that name a port therefore keep working.
- **Test:** `requireDenyRulesReachObjects` in `TestKubernetesAPIServer`.
