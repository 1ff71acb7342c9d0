# Real machines

One machine cannot show a power loss, separate clocks or a real network. These runs used Firecracker virtual machines (AMD EPYC,
4 GiB per core) in three sites with round trips of 30, 42 and 75 ms, deployed as [docs/deployment.md](../docs/deployment.md)
says, with `may-freeze` and the kernel time source. [docs/scaling.md](../docs/scaling.md) has the figures.

## The network set the latency

Traffic passed through a user-space tunnel on each machine's own cores, and the hosts stole up to a third of some machines'
time. The no-op server showed what that leaves:

| No-op server, one load machine | Check p99 |
|---|---|
| 16,000 checks/s over 2,000 connections | Collapse: 12% of the checks took over 200 ms |
| 16,000 over 200 | 7.8 ms |
| 8,000 over 1,000 | 4.9 ms |
| 16,000 over 2 | 4.7 to 6.5 ms |

So the 2 ms target cannot be shown there, and neither can 5,000 connections. With many connections each check is its own packet;
with few, the SDK coalesces under load and the packet rate levels off. All later runs used one client per site (two for
`polaris-10x`). Two-core replicas still ran near their limit: 400 writes/s alone cost a follower 4,400 packets/s.
All runs predate the change of the interval between log entries and progress messages from 4 to 8 ms.

## chrony

Three defaults are wrong for a witness. Without `rtcsync`, chrony leaves the kernel unsynchronized. Its slew rate may reach
83,333 ppm, and slewing changes `CLOCK_BOOTTIME`, whose drift the leases bound at 500 ppm. And at its default of one poll in
64 to 1,024 s the kernel's bound, which grows by 0.5 ms/s, would reach 512 ms. The first was confirmed on a machine;
the others follow from chrony's manual and the kernel.

The first file stepped offsets above 50 ms. Machines booted 25 to 45 ms off, so they slewed at 200 ppm for minutes with that offset
in their bound. The threshold is now 10 ms.

With the time server paused, the five intervals grew from 39-64 ms by 1 ms/s. The first replica refused after 440 s and the last
after 465 s. They were ready 18 to 23 s after the server resumed. Stepping four clocks at once is outside the fault model: every
check was refused for 18 s, until chrony had stepped them back, and revokes kept succeeding within 1.4 s.

## What the runs found

| Symptom | Cause | Change |
|---|---|---|
| At 30M grants and 4,000 writes/s, a rejoin received one image after another | The image took 146 s, and the 64 MiB of retained log no longer reached back to it | The log keeps 16 B per grant. The rejoin then finished in 172 s under the same load. |
| Check replicas multiplied the leader's traffic, and a bulk load collapsed | See [check-replicas](check-replicas.md) | Relays; acknowledgements on the control channel |
| A node with an empty disk could not find a leader whose keys or address had changed (found by reading, while writing `node replace`) | It knew only its `config.json` | Recovery statuses carry the directory. |
| The generator ended a run when a short delegation expired in the queue, and skipped the read-back after an outage | It took both refusals for failures | It expects them. |

The spare cores also ran simulator seeds. 3,500 of them found two faults in the product: a leader without a clock offered its role
for ever to a voter with a hung disk, and a resent write that had taken effect was reported as `UNAUTHENTICATED` if its caller was
suspended meanwhile. 64,000 more found three in the simulator. One of those is worth knowing: while a replaced machine still runs
with the same keys it keeps voting, so its disk counts as lost until the new one is a voter, not only until the transfer.
A run of 100,000 found one more in the product: compaction followed the state machine's applied index, which can be ahead of Raft's,
and Raft panicked when it looked for the entries between the two. Only the simulator's small log is short enough for that.

## Not fixed

- A voter with a slow disk (20 operations/s) makes checks at its site late: 40 to 5,831 in 20 s. It loses its lease, and a quorum round
  then waits for its own apply. The SDK hedges within a budget, so it keeps sending there. The replica should refuse at once instead.
- A bulk load saturates 2-core replicas, and checks beside it are late: 249,000 of 480,000 in one minute at the site with one replica.
  Nothing gives checks priority over apply. Loading 3M grants took 137 to 182 s in four runs, and 336 s in one.
- With two of five voters down at `polaris-10x`, one of the rest on a host that stole a third of its time, writes timed out and
  millions of checks were late until the load ended. That was before the fix of the collapse, and was not repeated.
- In one rejoin the node fetched from the leader in another site, although its own site had a voter. The wait for a source in the same
  site was 300 ms, which a busy voter can miss. It is now 2 s ([restart](restart.md)).

## Mistakes in the method

Load machines that start when their own grants are loaded measure one another's loading. `--start-at` exists for that, and it still
needs a guess of the loading time: several early windows were contaminated, and are left out or marked in the figures. A generator
with one client sustains about 150,000 checks/s on these machines; at 300,000 it fell seconds behind, so no replica was saturated.
