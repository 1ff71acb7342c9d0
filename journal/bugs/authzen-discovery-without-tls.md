# AuthZEN discovery at an agent or a test server returned unusable URLs

Found by a model that tested version 0.5.0.

- **Symptom.** The endpoints started with `https://` although the listener has no TLS.
- **Cause.** The scheme was a constant.
- **Fix.** It follows the listener.
- **Test.** `TestAuthZENDiscoveryWithoutTLS`.
