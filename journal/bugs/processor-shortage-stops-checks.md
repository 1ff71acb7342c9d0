# A shortage of CPU costs the leader and the clock

A model found it in [CI's failures](../decisions/test-scheduling.md). It is partly open.

- **Symptom.** On saturated cores, replicas held elections and refused checks without a fault. More tests failed with the check process's raised priority.
- **Cause.** Evidence lives one second, and each round passes through several threads that wait for a core. Two race-built clusters ran side by side on four cores, for 11 s, once for each row:

  | Busy loops | A replica's wait for each time slice, raised and normal | Changes to "not ready", raised and normal |
  |---|---|---|
  | 0 | 0.28 and 0.25 ms | 0 and 0 |
  | 3 | 2.1 and 2.0 ms | 10 and 38 |
  | 6 | 5.3 and 5.2 ms | 59 and 79 |

  So the shortage itself causes the refusals. The raise lengthened the witness's waits by 15 to 28%, and was not shown to add refusals.
- **Fix.** The check process gives up the raise for 11 s whenever the replica is not ready. That is not enough: beside four busy loops, `TestSessionLifetime` still took 37, 47, 35 and 29 s with the capability,
  and 23, 25, 30 and 16 s without, in alternation. One of 40 subtests failed with it and none without, so CI's race step still drops it.
- **Cost.** Beside a bulk load, checks take twice as long during that time.
- **A stricter policy would not help.** A replica with 0.42 of a core lost its lease and the leadership also without the raise, in one run. [The SDK now leaves it](shed-checks-stay-in-site.md).
- **Open.** Without fresh evidence a replica must refuse. Raising the replica too was rejected on paper, because its compactions would again delay checks. Reserve the cores.
- **Test.** `TestPriorityStaysNormalAfterTheReplicaWasNotReady`, and `TestKnownIssueStarvedReplicasRefuseChecks` for what is open.
