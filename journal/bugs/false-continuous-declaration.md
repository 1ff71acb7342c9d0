# `continuous` on a machine that freezes (partly fixed)

Found by a model that audited the project's documents and history.

**Symptom.** After each freeze, a check without a caller's clock allowed a revoked grant for up to 300 ms.

**Cause.** Nothing tested the declaration.

**Fix.** Once two voters have run for over 1 s that neither local timebase has measured, the replica acts as under `may-freeze`, [also after a restart](restart-forgets-freeze.md). It logs an error, and `doctor` fails with `freeze_detected`.

**Remains.** The first freeze of each machine, shorter ones, and those of an agent still give stale answers: at the time of the check, no clock and no message shows them.

**Test.** `TestReplicaThatHasSeenAFreezeTrustsNoContinuousClock`, with a mutant. `TestKnownIssueFirstFreezeOfAContinuousMachine` shows the rest.
