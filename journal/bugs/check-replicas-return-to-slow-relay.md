# Check replicas returned to a relay that kept stalling

A model found it in the simulator, while it examined [the traffic that a slow relay causes](overload-outlasts-its-cause.md).

- **Symptom.** One voter of a site was overloaded, and the other was idle. The site's check replicas still lagged at each stall of the first, and the leader sent entries to each of them.
- **Cause.** A check replica selected the first voter that had answered in the last 100 ms. So it went back to the overloaded one after each stall.
- **Fix.** A voter that has been silent for over 100 ms in the last 10 s is selected only if no other can relay.
  The table has the entries that the leader sent directly to one check replica in 4 s, of the 39 that it appended. Repeats count.

  | Starved voters | Runs, waits | Before | Afterwards |
  |---|---|---|---|
  | The first | 10 ms, 400 ms | 5 | 0 |
  | The first | 100 ms, 200 ms | 10 | 0 |
  | The first | 300 ms, 300 ms | 18 | 0 |
  | Both | 300 ms, 300 ms | 15 | 9 |
  | Both | 10 ms, 400 ms | 89 | 89 |

- **Remains.** If every voter of the site is overloaded, the leader still sends to each check replica. Stalls under 100 ms do not change the selection.
- **Cost.** None was measured. It was not run on real processes.
- **Test.** `TestCheckReplicasAvoidARelayThatStallsRepeatedly`, which also catches a mutant that restores the old selection.
