# A delayed batch of `apply` took effect after another run had taken the lock

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** One run's batch added a member after a second run had taken over and given the group a grant, so the member had what neither file allows.
- **Cause.** Only the client checked the lock, before it sent a batch. The second run also kept a plan that it had made before the takeover.
- **Fix.** From format 6, each write has a `Fence`, and the state machine refuses it unless the lock's token is still that of its run. A run plans again after a takeover. The fence is part of `Write`, because clients and replicas split and repeat batches.
- **Test.** `TestDelayedBatchIsRefusedAfterTheTakeoverOfItsLock`, `TestFenceRefusesAWriteOnceTheOwnerHasChanged`, `TestKillsRestoresAndDelayedBatchesUndoNoRevoke`
- **Cost.** About 50 bytes in the log and one read for each write of a run. In format 5, a run only reports that it has lost the lock.
