# Open: a floor in the future makes `apply` forget a recent revoke

Found by a model that read the code of `apply`.

- **Symptom.** An admin revokes a declared grant. Within an hour, and before any run, the floor jumps beyond that grant's end. After a restore has lowered the floor, the cluster has neither the record nor a tombstone, so the next run creates the grant again.
- **Cause.** The purge stores [a tombstone](purge-makes-apply-forget-a-revoke.md) only for a record that has not expired by the floor.
- **Why it is open.** Replicas reclaim expired records at different times, so the replicated state must not depend on one. A tombstone at the time of the revocation would avoid that, but the revocation of a subject does not visit its records. No fix has been tried.
- **Test.** `TestKnownIssueFloorJumpErasesARecentRevocationOfAFileItem` is expected to fail.
