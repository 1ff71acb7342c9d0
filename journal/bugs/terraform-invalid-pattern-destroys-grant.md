# In Terraform, an invalid pattern destroyed the working grant

Found by a model that tested version 0.5.0.

- **Symptom.** The plan succeeded, and the apply revoked the grant before the cluster refused its replacement.
- **Cause.** Only an update in place validated its item.
- **Fix.** `ValidateConfig` applies the state machine's rules, with placeholders for unknown values.
- **Test.** `TestOpenTofuAppliesChangesImportsAndDestroys`
