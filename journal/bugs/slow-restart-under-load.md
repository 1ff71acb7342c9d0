# A killed replica took over 40 s to become ready

A model saw it twice in [a run at the full load](session-watches-saturate-replicas.md#recovery-at-the-full-load), on an overloaded machine. It was not reproduced, and its cause is unknown.

- **Symptom.** At 3M grants, the start took 42 and 44 s. In the first case the replica used a sixth of a core for most of that.
- **Measurements.** Five replicas with 3M grants shared four cores, without checks. Opening the disk took all but 0.6 s of each time.

  | Case | Until ready, s |
  |---|---|
  | Idle | 4.5 to 4.6, in three starts |
  | Tables dropped from the page cache | 4.4 and 4.5 |
  | About 400 writes/s | 4.8 to 10.1, in 12 starts |
  | Eight busy loops on those cores | 9.7 |

- **Ruled out by reading.** Nothing lowers the replica's priority, and the scans of a start are not paced. Pebble's `Open` waits for a paced compaction only after the flush of a WAL, which the state store does not have.
- **Test.** None, because only a duration shows it.
