# A voter that was absent for over 12 s did not catch up while writes continued

A model first saw it in [a run at the full load](session-watches-saturate-replicas.md#recovery-at-the-full-load), and could not explain it. Another found the cause in the metrics of [an hour of faults](../measurements/hour-of-faults.md).

- **Symptom.** At 3M grants, two killed replicas took 42 and 44 s to become ready, and the first used a sixth of a core for most of that.
  In the later run, a restarted voter knew its leader and was mostly idle, but its applied index stood still for 5 s. After absences of 20 s or more, it took 24, 50 and 83 s to become ready. The cluster tolerates one fault fewer meanwhile.
- **Cause.** Raft sends a voter at most 512 unacknowledged appends, which steady writes use up in about 12.5 s. It then sends one empty append for each heartbeat, whose rejection restarts the replication.
  The leader omits an empty append that only announces a commit index, which the voter derives from an [early commit](../decisions/early-commit.md). It does send a repetition of the same index.
  But while writes continue, each heartbeat has a new commit index, so every such append was omitted. The stall ended only when commits paused between two heartbeats, or the leader changed.
  A partition of that length had the same effect. That the two first cases had this cause is an inference from their low use of the processor.
- **Fix.** An empty append is omitted only if it follows the commit index that it announces. One that precedes it goes to a voter that lacks those entries, and is sent.
- **Wrong guesses.** The earlier search timed the opening of the disk, which took 4.4 to 10.1 s under several loads. Those restarts were too quick to fill the window. A paced compaction was suspected later.
- **Cost.** A voter whose window is full gets one more small message for each heartbeat.
- **On real processes.** With 2,000 grants, 400 writes/s and `may-freeze`, a voter that was down for 17 s was ready after 20.3 s without the fix, and after 1.3 s with it, in one run each.
  Under `continuous`, both builds took 1.1 s. Eight further runs on saturated cores took 6 to 19 s with either build, and are void.
- **Test.** `TestVoterThatLostAFullWindowOfAppendsCatchesUpDuringWrites` fails without the fix, after a crash and after a partition. A mutant restores the omission.
