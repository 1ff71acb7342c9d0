# A program of version 0.4.0 got denied resources from lookups

- **Found by:** a model that tested upgrades to version 0.5.0.
- **Symptom:** with a deny rule on `ledger/secret/**`, the earlier command listed `ledger/**` without an exception.
- **Cause:** the restriction is only in `exclusions` and `denied_actions`, which that schema drops.
- **Fix:** over gRPC, a page with either gets `FAILED_PRECONDITION` unless the call has the header `grantd-reads-exclusions`. The SDK sends it, and an agent passes on that of a gRPC caller. A JSON caller receives both fields, and must read them.
- **Test:** `TestAgentWithoutUpgradeGetsADenialOrARefusalUnderADenyRule`.
- **Cost:** programs of version 0.5.0 send the same requests, so they get the refusal too, unless a request has `context` or `at`, which version 0.4.0 lacks.
  No single response suits both: version 0.4.0 reads the same fields as version 0.5.0, less the exceptions.
