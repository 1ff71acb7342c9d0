# Open: a floor in the future makes `apply` forget a recent revoke

Found by a model that read the code of `apply`. Another reproduced it on a cluster.

- **Symptom.** An admin revokes a declared grant. Within an hour, and before any run, the floor jumps beyond that grant's end. After a restore has lowered the floor, the cluster has neither the record nor a tombstone, so the next run creates the grant again.
- **Cause.** The purge stores [a tombstone](purge-makes-apply-forget-a-revoke.md) only for a record that has not expired by the floor. The restore stores none for the expired records that it deletes.
- **Why it is open.** Replicas reclaim expired records at different times, so the replicated state must not depend on one. A tombstone in the restore would help only if the cluster stops before the purge, a minute after the jump.
- **Attempt.** `RevokeRecord` stored the tombstone at the time of the revocation. That fixed the test's case, but failed `TestPurgeLeavesATombstoneOnlyForARevocationByOthers`: the tombstone stayed after the record had been marked as ended, so it would withhold a restored item. It also cannot cover the revocation or the suspension of a subject, which does not visit its records. The change was undone.
- **Test.** `TestKnownIssueFloorJumpErasesARecentRevocationOfAFileItem` is expected to fail.
