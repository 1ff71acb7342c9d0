# Failure at peak load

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

What is left: each kill costs one second with a p99 of 70 to 170 ms at every site at once, also at those that lost no
replica, while a pause of the same replica costs 4 to 36 ms. All 1,400 clients live in one generator process, which has to tear
down a thousand connections at that moment, so I suspect the generator. I have not profiled that second.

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
