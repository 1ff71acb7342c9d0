# A batch behind its caller's bulk load got OUTCOME_UNKNOWN

An independent model tester of the check path found it.

- **Symptom.** Without any fault, a batch of 2 to 8 writes, or any batch through another replica, failed after 5 s. An import that had failed over aborted for the same reason.
- **Cause.** The leader queues them behind the caller's batches from all replicas. Only progress of a large batch from the same replica restarted their timeout.
- **Fix.** While the leader's receipts confirm that it has the call, the timeout runs from the last applied proposal of any replica. A stalled log or a lost leader still ends it after 5 s. A small batch still waits for its caller's load.
- **Cost.** A queued batch can wait longer than 5 s.
- **Script.** The tester's import passes on five idle cores. On saturated ones, a batch can wait for longer than the command's `--timeout`, and the import must be resumed.
- **Test.** `TestQueuedBatchWaitsWhileTheLeaderSequencesOtherWrites`.
