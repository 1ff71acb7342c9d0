# A candidate led one term twice, and an acknowledged revoke was lost

- **Found by:** an independent model tester of disk faults.
- **Symptom:** one sync that hung and then failed, a partition and some crashes left all five nodes allowing a revoked grant. `doctor` passed.
- **Cause:** with asynchronous storage, etcd's Raft sends vote requests at once and defers only the candidate's own vote, which three other votes make unnecessary. After a crash the candidate won the same term again, and appended other entries at the same indexes. The holders of the revoke took theirs for a memory image's, and the cold start preferred the longer log.
- **Fix:** vote requests wait in the append queue until the term and the log are synced and marked. The cold start [compares contents](conflicting-logs-in-recovery.md). Reading the other messages and marks showed one sibling: a detected memory image reset its link counters before its disk was marked as old, so a restart after a hung sync erased the evidence. The reset now follows the sync.
- **Cost:** an election takes one more sync in series.
- **Tests:** `TestCandidateWithAFaultyDiskLeadsNoTermTwice` and `TestImageIsDetectedAgainAfterAHungSync`, each with a mutant. Every simulated run now checks that the disk has the term of each outgoing vote, append and acknowledgement, and that no Raft ID leads a term twice. The seeds from 2,000,000,000 on have the new fault "election on a faulty disk".

Deferring the responses instead would keep the two syncs parallel. It was rejected by reasoning: a request also asserts the end of the log, which a crash can shorten.
