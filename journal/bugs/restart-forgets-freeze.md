# A restart made a replica trust `continuous` again

Found by a model that read the manual, the journal and the tests.

- **Symptom.** A replica that had seen itself frozen allowed a revoked grant after a restart and a second freeze, and `doctor` passed.
- **Cause.** The finding was only in memory.
- **Fix.** It is saved with the baseline, and only a run under `may-freeze` clears it.
- **Cost.** Each check at that replica takes a quorum round until the operator acts.
- **Remains.** The first freeze cannot be seen before the first message from a peer: every input of the check equals that of a run without it.
- **Test.** `TestDetectedFreezeOutlastsARestartAndAReboot`.
