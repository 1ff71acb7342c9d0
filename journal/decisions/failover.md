# Failure at peak load

[lease-stall.md](lease-stall.md) later shortened the leases and the leader timeout.

All runs on one shared 32-core virtual machine (AMD EPYC): replicas on two cores each, the delay proxy on two, the load
generator on eight, 40,000 checks/s over 5,000 connections.

## A pause that never ended

The first full-size `polaris` run failed 99.96% of its checks, with no fault injected. Runs with 1,000 connections
had a p99 of 2.6 ms. A per-second series showed two healthy seconds (p99 0.8 ms), then a collapse that lasted.

My first guess was page faults in the generator, whose heap grows by gigabytes between collections. The profile showed
none worth naming. The cause was the SDK. One stall of 100 ms made each of 2,500 clients dial the other sites and
hedge every check through all five replicas without a budget. The handshakes prolonged the stall. The dev cluster's
supervisor then ran out of descriptors and stopped the cluster.

| Change | Failed checks |
|---|---|
| None (50,000 grants, 12 s) | 74% |
| A stall opens a new connection only after 750 ms, and only a check's first move is exempt from the budget (20 s) | 0 |

## The same shape, three more times

`failover` keeps standby connections, so no handshake is needed to move. It collapsed anyway. Each row adds one change.

| Change | Failed checks | Run |
|---|---|---|
| None | 51% | 3M grants, 240 s; collapses also between faults |
| The generator delays its cross-site connections itself; standbys count toward the 5,000 | 11.8% | 30,000 grants, 100 s |
| The watchdog inspects an overdue check at doubling ages, and a hedged one not at all | 7.7% | 65 s |
| The generator has twice as many Go processors as cores | 1.4% | 65 s |
| Reconnections spread over 2 s; also the election order below and an 8 ms cooldown, not separated | 0.0009% | 3M grants, 240 s |


1. **The proxy.** A failed-over site sends 16,000 checks/s through the delay proxy, which also carries the replicas'
   traffic. Lease round trips grew past 500 ms, replicas refused with `CLOCK_UNCERTAIN`, and more clients moved. A real
   link between sites has no such limit, so this was the harness.
2. **Timers before sockets.** Go polls the network when a processor runs out of work, and otherwise every 10 ms for at
   most 128 sockets. Each overdue check set a timer every few milliseconds, those timers kept every processor busy, and
   the answers that would have stopped them stayed unread. Any process with many SDK clients could do this to itself.
3. **Reconnection.** All clients of a killed replica replaced their standby at once, on the sibling that had just taken
   over its load, and all redialed within 50 ms. Both are now spread over 2 s.

After that, each kill still cost one second with a p99 of 70 to 170 ms at every site at once, also at those that lost no replica.

## The client was the one that stalled

On a day when the host stole more CPU time, plain `polaris` collapsed for three to five seconds at a time, against the no-op
server too. Keeping the cores from halting removed the steal and not the collapse. Stopping the generator for 100 ms reproduced
it every time.

In the collapse, checks took 400 ms. That is 5,000 sockets at the 128 per 10 ms that Go polls when no processor is idle. The
profile had half the usual reading, and the difference went to watchdogs, heartbeats and hedges: answers lay unread in their
sockets, the watchdog took that for a stalled replica, and its hedges kept the processors from ever polling.

100,000 grants, 5,000 connections, one stop of 100 ms:

| Watchdog | Failed checks | Worst one-second p99 |
|---|---|---|
| As it was | 49,879 | Over 200 ms for 3 s |
| It yields, and excuses a check that is younger than 16 times its own lateness | 79,886 | Over 200 ms for 4 s |
| **It first passes a byte through the network poller** | 0, 0 | 125, 139 ms, for one second |

My first guess, the second row, measured the wrong queue. The run queue was 10 ms long while the poller was 400 ms behind, and
no factor relates the two. The third row measures the poller itself. `epoll` reports descriptors in the order in which they became
ready, so when a byte written to a pipe has come back, every earlier answer has been handed to its reader. All watchdogs of a process
share one such round trip, and none runs while answers are on time. Afterwards, runs with 30% of the CPU time stolen were slow
but did not collapse.

The pipe was later removed. It depended on the runtime's internals, and helped only a process with thousands of clients, which is
the load generator and no user's program. Without it, four generator processes with 5,000 connections failed no check in two runs
of 8 s on a shared machine (p99 9.1 and 6.8 ms; the first release had 3.6 ms between them, without its racing checks). A third
run, at a load average of 110, failed every check, and had no control.

## Two gaps at the replica

With that, `failover` at 5,000 connections failed no check, but three seconds exceeded a round trip plus 20 ms. All were at a
replica that answered heartbeats and not checks, which a client with eight checks a second cannot tell from a wait for a write.

- **Cut off: 104 and 72 ms.** The lease ends about 360 ms after the last reply, and the replica refused only after 500. Checks
  in between waited for a round that could not come. It now refuses in the last tick of a lease if no round was confirmed for 250 ms.
- **Resumed from a pause: 89 ms.** Timeouts count ticks, so the replica believed that it had a quorum, and its answer to the
  waiting heartbeat brought all clients back before it had reconnected. It now reports that it is not ready while its
  lease is long over by the clocks. It still accepts checks, so a client with no other replica gets a late answer and not an error.

One later run at 3M grants, on another machine, had 50 and 55 ms for the two cut-offs. Resuming c1 still cost 79 ms and resuming site b
101 ms, so the second change has no established gain.

## Elections

Revokes after the loss of site b took 1.5 to 1.75 s. The three survivors need each other's votes, an election takes two
round trips of 75 ms, and Raft draws its timeouts from a range of only 400 ms, so votes split often. Now a follower
forgets a leader that has been silent for 350 ms, and voters campaign 200 ms apart in an order that each derives
alike. Raft's own timer, at 700 to 1,400 ms, is the fallback.

One write from site c, started at the fault, in the simulator over 100 seeds (median, 90th percentile, worst):

| Fault | Random timeouts | Fixed order |
|---|---|---|
| Leader killed | 835, 970, 1,430 ms | 835, 855, 860 ms |
| Leader's site killed | 900, 1,490, 1,760 ms | 850, 865, 875 ms |
| Leader can send but not receive | 1,305, 1,530, 2,620 ms | 1,590, 1,880, 1,970 ms |

What remains in the first two rows is the dead holder's lease of 800 ms. The third row's median is the price: a leader
checks its quorum once per Raft timeout, which is now longer.

A later run of 100,000 new seeds had two failures, both of availability. The link between the leader and one voter was broken for
good, and another node kept rejoining. The leader's handover failed by chance, once because Raft ignores it at a successor with an
unapplied membership change, and the next attempt came 3 s later. The voter had no log for 7.1 s, where the simulator allows 7. The
first retry of a term now comes after 1.5 s. Later ones keep the full delay, because each attempt stops the log.

Seed 28712 gave the leader a slow disk and a broken link, and another voter a hung disk. Every majority then included the slow disk, and racing
checks waited 4.4 s for the handover, where the simulator allows 3. If nothing was released for 1 s, a term's first handover now needs a better-placed
voter for 0.5 s instead of 3 s. In that seed it comes after 1.5 s.
