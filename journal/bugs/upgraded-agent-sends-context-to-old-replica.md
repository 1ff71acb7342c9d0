# An upgraded agent failed every check with a context on replicas of version 0.4.0

- **Found by:** a model that tested upgrades to version 0.5.0.
- **Symptom:** during the rolling upgrade, each AuthZEN evaluation with a context failed with `unknown field number 5`.
- **Cause:** the agent forwarded the context, and version 0.4.0 refuses unknown fields.
- **Fix:** after that refusal, the SDK repeats a check, an explanation or a lookup without its context. It does so only on the same connection, because the cluster has no condition and no deny rule only if that replica can decide.
- **Cost:** a second round trip for those checks until the replica is upgraded.
- **Test:** `TestUpgradedAgentForwardsAContextToPreviousReplicas`.
