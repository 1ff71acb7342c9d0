# Credentials during a clock outage

**Problem.** Revokes and reads work without a clock, so something other than the time floor must end credentials. Version 0.4.0 compared a credential's expiry with one number, a lower bound of the time,
which replicas saved and copied from each other. Six fixes made that number more accurate, with 150 lines of rules about steps and series of steps, and six expected-failure tests remained:
reboots and freezes prolonged credentials, and one fast voter ended them early. No lower bound can be accurate after all machines were off.

**Decision.** A replica has two bounds and a third answer, undecided.

| | Rule |
|---|---|
| Lower bound | The third-highest lower bound of the baselines of this voter and those that replied in the last second. Two fast voters cannot raise it. |
| Upper bound | The highest upper bound of those baselines. One correct voter suffices. |
| Fewer than three independent baselines | Nothing is confirmed, and every credential is undecided. |
| Undecided credential | It can revoke and retry. Reads, watches, backups and changes of nodes get `CLOCK_EVIDENCE_MISSING`. |

Nothing is saved or copied, so the rules about steps, two message fields and the server's own stopwatch are gone.

**Exceptions, so that an outage can end.**

- `AcceptTime` is judged by the time that it states. It admits only witnesses near that time, by which the caller is valid.
- The status is judged by the replica's own bounds, confirmed or not, because it must work without a quorum. An undecided token is refused. An undecided certificate is not, because `confirm-disks` and `doctor` begin with that call.

**Rejected.** A dedicated credential without an expiry for revokes would narrow the promise that revokes need no clock.

**Costs.** After three reboots within a clock outage, nobody can read until three witnesses return. An expired credential can revoke while its expiry is undecided. A fast voter makes short-lived tokens undecided early.

**Tests.** `internal/dev/sim/time_bounds_test.go` replaces the tests of the lower bound's accuracy. It requires true bounds in their scenarios, and confirmed bounds with up to two faulty voters.

**Wrong at first.** The first version refused the metrics of every replica that was not ready, which CI found. An independent model tester found that one fast voter made ready replicas refuse the status to valid tokens.

**Agents.** The feed of an agent at first went on until its certificate was known to have expired. An undecided certificate now gets neither changes nor a snapshot.
Its stream stays open, so that a short loss of clock evidence makes no agent reconnect.
