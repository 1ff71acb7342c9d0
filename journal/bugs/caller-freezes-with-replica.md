# A caller that froze with the replica got stale checks

Found by a model that audited the project's documents and history.

**Symptom.** Under `may-freeze`, an SDK check allowed a revoked grant for up to 400 ms after the wake, if the caller ran in the replica's VM or on the same paused host.

**Cause.** The replica took every caller's clock for one that runs through its own freeze.

**Fix.** It does so only if the operator declares `independent_callers`. Otherwise a caller's clock can only shorten a lease.

**Cost.** Until that declaration, every check under `may-freeze` takes a quorum round. A false declaration restores the bug. The replica does not test whether a caller shares its kernel, because the stream carries no boot ID.

**Test.** `TestCallerThatFreezesWithTheReplicaGetsNoStaleAnswer`, with a mutant. The earlier tests of `may-freeze` run unchanged under the declaration.
