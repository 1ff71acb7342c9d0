# An agent could repeat its snapshot for as long as writes were fast

A model found it by reading the code. It was reproduced with the publisher and the state machine at a small scale, not on processes.

- **Symptom.** If over 16 MiB of changes were applied during a snapshot, as in an import, the agent needed another. Its checks were forwarded meanwhile.
- **Cause.** The feed's log had a fixed size, so it had dropped the snapshot's cursor by the end of the scan.
- **Fix.** From the start of a snapshot until that agent has caught up, the log retains up to 16 times as much.
- **Cost.** Up to 240 MiB at the parent during that time. Beyond that the snapshot is still repeated.
- **Test.** `TestChangesAreRetainedUntilASnapshotHasCaughtUp`.
