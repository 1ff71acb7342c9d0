# A node that failed every 11 s stalled writes each time

Found by a model that audited the project's documents and history.

**Symptom.** In the simulator, each of nine such failures stalled a write.

**Cause.** 10 s of health reset the [back-off](../decisions/lease-backoff.md).

**Fix.** A grantor counts the stalls that follow a reset. After the fifth, the node gets no lease until it has been healthy for a minute, which also clears the count.

**Cost.** Such a node answers checks by quorum rounds meanwhile. The first five failures, and any that are over a minute apart, still stall writes once each.

**Other attempts.** A lower count contradicts `TestSiteRegainsItsLeasesAfterEachOfRepeatedPartitions`, which records a measured cost of withholding leases.

**Test.** `TestHolderThatFailsEveryElevenSecondsStopsStallingWrites`.
