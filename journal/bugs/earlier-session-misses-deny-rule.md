# A session of version 0.4.0 missed a deny rule that gained its action

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after `action-set put`, checks answered `DENIED_BY_RULE` and the session kept running.
- **Cause:** that version reads only the removed actions of `ACTION_SET_CHANGED`.
- **Fix:** a watch follows that event with a `DENY_RULE_PUT` without a resource for each rule, after which such a client checks again. A first version of that event named no rule, against the schema of version 0.5.0. The audit record is unchanged.
- **Test:** the second case of `DENY_RULE_PUT` in `TestScopedWatchReportsEveryEndOfAccess`.
