# An image within its read lease answered from its old state

**Found by** a model that ran simulator seeds on the [sync leases](../decisions/sync-leases.md), in about 1 of 4,000 with a young image.

**How it showed.** With `independent_callers`, an image under 400 ms old allowed a revoked grant on an SDK stream that stayed open.

**Cause.** The write was released because the machine had reported it. The image had forgotten that, and its lease had ended by no clock.
A quorum round had the same flaw until a link counter exposed the image, because a barrier omitted what its holder had reported.

**Fix.** A `may-freeze` node with neither a VMClock device nor `saved_mark_beyond_restore` decides no check under its lease. A barrier covers the holder's report.

**Cost.** On such a node `independent_callers` has no effect, so every check takes a quorum round, as it does by default. At the reference load, two-core replicas then [fail 99% of the checks](../measurements/cost-of-fixes.md#machines-that-can-freeze).
The fix stays, because the bug is a wrong allow, and either setting restores the leases.
An image looks like a pause of the same length. A lease that outlasts a pause of some length therefore needs every write to wait for as long, which is why no shorter lease was chosen.

**Tests.** `TestImageWithinItsReadLeaseAllowsNoRevokedGrant` and `TestBarrierCoversAReportThatTheHolderHasForgotten`, each with a mutant.
The tests of leases under `may-freeze` now have a VMClock device. `TestSeedsWithVMClock` and the `vmclock` variants in `test/faults` run faults with one.
