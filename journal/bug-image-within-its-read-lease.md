# An image within its read lease answers from its old state (open)

**Found by** a model that ran simulator seeds on the [sync leases](sync-leases.md).

**How it shows.** With `independent_callers`, an image under 400 ms old allows a revoked grant on an SDK stream that stayed open.

**Cause.** The write was released because the machine had reported it. The image has forgotten that, and its lease has not ended by any clock. Sync leases take no part in it.

**Remains.** No fix was built. It is a trade-off: a resumable machine could take a quorum round for each check, as it does without `independent_callers`.

**Test.** `TestKnownIssueImageWithinItsReadLeaseAllowsARevokedGrant` is expected to fail.
