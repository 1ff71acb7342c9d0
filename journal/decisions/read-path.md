# The read path

[racing-checks.md](racing-checks.md) later changed the release to one hop, and [lease-stall.md](lease-stall.md) shortened the leases and the leader timeout.

## Problem

A check must be linearizable, and Polaris sends 40,000 a second from three sites 30 to 75 ms apart. Any design that asks
another site per check has a floor of 30 ms at sites a and b and 42 ms at site c. A design that asks the leader also
stops for as long as an election takes.

## Options

| Option | Why not, or why |
|---|---|
| Raft's ReadIndex | A round trip to the leader plus one to its majority, and no reads during an election. Measured through etcd in [etcd-comparison.md](../measurements/etcd-comparison.md). |
| Raft's `ReadOnlyLeaseBased` | Local only at the leader, and unsafe: it checks no deadline, so an isolated leader serves stale reads. |
| Quorum round without the leader | One round trip to the nearest majority, shared by all waiting checks, with no timing assumption. Kept as the fallback. |
| Leases from every voter to every replica | No network wait. A write must wait for every holder. Chosen. |

Both kept modes are one protocol. A reply with a barrier counts if its round was sent after the check arrived, or if
its lease still runs. `disable_leases` only stops a replica from asking for the second.

## The two modes side by side

Real processes on an idle 32-core VM at 40,000 checks/s and 400 writes/s, worst site, three runs. The run with leases had
3M grants and lasted 45 s; the other had 50,000 and lasted 10 s. The last two rows are from the simulator
([revoke-latency.md](revoke-latency.md)).

| | Leases | Quorum rounds only |
|---|---|---|
| Check p50, ms | 0.58, 0.58, 0.60 | 47, 48, 47 |
| Check p99, ms | 3.2, 3.4, 3.0 | 65, 94, 66 |
| Revoke p99, ms | 143, 135, 141 | 103, 126, 110 |
| Slowest write when a follower dies | 905 ms | 82 ms |
| Slowest write when the leader dies | 956 ms | 872 ms |

Checks continue through a death in both modes, because neither asks the leader. Leases make the median check 80 times
faster. They cost each write about 30 ms, and one stall when a follower dies. Polaris sends 100 checks per write.

## Versions that look right and are not

Each is a mutant in [simulator.md](simulator.md) or [models.md](models.md).

- **Delay only the acknowledgement.** One replica shows the revocation while another still allows. Visibility itself
  must wait, which is what release is.
- **Wait for the index that was applied when the check arrived.** A lagging holder catches up and then answers as of the
  old index. The index to wait for is the one that satisfied the barriers.
- **Compare the barriers with an index read after the grants.** A paused check passes with old grants. Here the index,
  the barriers and the lease come from one immutable view, and the lookup is as of that index.
- **Count a round that was already under way.** Its replies can predate a revoke that was acknowledged before the check.
- **Let a restarted voter clear at once**, or report its log's end as cleared. Leases that it has forgotten still run.
- **Return a lease without a round number.** A delayed return cancels a newer lease.
- **Key leases by node.** A restarted holder inherits progress that it no longer has.

## Decisions in the implementation

**Only checks whose answer is changing wait.** The index returns, with each decision, the lowest log index since which
that answer has held. If it is released, the check returns. With 400 writes/s some entry is nearly always unreleased, so
waiting for the applied index would put about 40 ms on every check; lists and explanations did exactly that until they got
the same treatment ([operation-latency.md](../measurements/operation-latency.md)).

**The response carries the released index.** I first returned the applied index, because it is never below an
acknowledged write. The history checker rejected the first five simulator seeds: one replica reported index 102 and a later
check elsewhere missed the grant at 102. The answers were linearizable, but the index promised more than they did.

**Two clock reads.** The lookup needs an interval, and the promise needs the interval read after the lookup. So a check
reads twice, and confirms its decision under the second reading. A batch shares both reads.

**The caller timebase needs no frequent heartbeat.** As first designed, a stream's stamp is compared with the last one
before the lease round, so an idle stream needs a heartbeat well within every 400 ms: 20,000 messages a second on 5,000
connections, half the real load. Subtracting the time that the replica's own clocks saw pass since that stamp leaves only
the time that they missed. The stamp may then be seconds old, and the heartbeat interval is 2 s.

**A quorum round must refresh the clock too.** After an unnoticed freeze, old remote evidence looks fresh, and three stale
observations outvote two new ones. A clock estimate therefore names the oldest round that it used, and a quorum check
needs that round to be newer than itself.

**A refused holder returns its lease.** Otherwise writes wait 300 ms for the lag limit and 800 ms more for the expiry.

**No event loop goroutine.** On this hardware a wake-up costs more than handling a message, so whichever goroutine has an
event takes a mutex and runs the protocol itself. Checks never take that mutex. I did not build the channel version.
