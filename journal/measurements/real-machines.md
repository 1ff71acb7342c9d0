# Real machines

One machine cannot show a power loss, separate clocks or a real network. These runs used Firecracker virtual machines (AMD EPYC,
4 GiB per core) in three sites with round trips of 30, 42 and 75 ms, deployed as [docs/deployment.md](../../docs/deployment.md)
says, with `may-freeze` and the kernel time source. [first-release-scaling.md](first-release-scaling.md) has the figures.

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
Those runs predate the change of the interval between log entries and progress messages from 4 to 8 ms. They gave a p99 of 19 and 28 ms
against the no-op server's 5, measured at different times.

## Where a 2-core machine's time goes

I repeated the comparison in alternation, on machines that I had selected by a test of steal time and wake-up latency: about a quarter
were discarded. A follower at 8,000 checks/s and 400 writes/s, in percent of one core:

| | No-op | grantd follower | grantd leader |
|---|---|---|---|
| The process | 10-23 | 45-55 | 50-70 |
| The tunnel and the virtual machine's other network processes | 12-30 | 40-50 | 55-60 |
| Steal | 0-32 | 0-28 | 1-33 |
| The process's threads waiting for a core, summed | 5-31 | 75-135 | 125-280 |
| Peer segments with data, per second and direction | | 880, an estimated 500 of them progress | 1,850 received |

The leader's CPU profile is flat: system calls 21%, apply 14%, the scheduler 9%, deciding checks 6%, compaction 6%.
The data directory was first on a loop device, whose kernel threads took another 5%; later runs used the root disk.

| Attempt | Result | Kept |
|---|---|---|
| `TCP_QUICKACK=0` on peer connections. I assumed that every segment had an acknowledgement of its own. | Linux already acknowledges every second one: 503 against 505 segments/s | No |
| No append that only carries a commit, if an entry is queued | About 7% fewer segments. Check p99 14.1, 12.5, 13.3 ms against 9.2, 9.5, on a host that was stealing more. Revoke p99 186, 184, 174 against 184, 164. | No |
| Halt polling in the guest, 0.2 ms and 2 ms, against the steal at each wake-up | No-op p99 8.6 and 14.8 ms against 11.0; grantd 18.9 and 22.8 against 12.8 | No |

In four alternating pairs without polling the worst site's p99 was 1.2, 1.3, 1.4 and 1.9 times the no-op server's. A fifth, the first, was 21.0 against 17.4 ms.

A run of 20 minutes showed what sets the figure. The median one-second p99 of a minute followed the steal time of a machine at that site:

| Site | Minutes | Steal, percent of a core | p99 |
|---|---|---|---|
| First | 1-8 | Replicas 1-16 | 7-12 ms; 19 in a minute with 112 at the load machine |
| First | 9-20 | One replica 67-84 | 29-38 ms |
| Second | All | Replicas 0-12 | 6-9 ms; 16 in a minute with 100 at the load machine |
| Third | 1-9 | 0-3 | 5-7 ms |
| Third | 10-20 | The replica up to 89, then the load machine 134-194 | 12-37 ms |

Selecting machines does not help for long, because a host's other guests change within minutes. The SDK does not move checks from a replica
that is slow but answers to its faster sibling; weighting by latency is not tried.

## Connections

One run of 18 to 30 s each, check p99 of the worst site:

| Connections in all | Transport | No-op | grantd | grantd's revoke p99 |
|---|---|---|---|---|
| 60 | gRPC stream | 14 ms | 26 ms | 219 ms |
| 600 | gRPC stream | 24 ms | 66 ms | 303 ms |
| 3,000 | gRPC stream | 115 ms | 0.8% late | 549 ms |
| 3,000 | Direct stream | 22 ms | 63 ms | 500 ms |
| 5,000 | Direct stream | 35 ms | 3.8% late | 1.3 s |

From a few hundred connections on, every check is its own packets. At 600 the no-op server's machine had 65% of a core idle and grantd's 28%.
The direct stream moved the limit from under 3,000 connections to under 5,000. Writes get no priority over checks in a saturated kernel.

## Why checks failed at 30M grants

A first run with checks over all grants had lost 5% of them without a fault. A second, of 15 minutes, lost 4.6M of 359M, and this time I sampled steal every second.

| Load machine | Failed checks | Cause |
|---|---|---|
| Three of five | 7,701 to 13,094, in one or two seconds | The generator was up to 290 ms late, at 415 s on all three. It reported two garbage collections, so most likely those, at its heap limit of 15 GB. |
| One | 4.1M, nearly all in the first minute | Its own host stole 4.8 of 8 cores, and it ran up to 14 s behind its schedule. |
| The one at the site with one replica | 419,000, in 48 seconds | That replica's host stole 4.0 of 8 cores in those seconds and 1.0 in the others. It lost its lease. |

The replicas used 1.3 to 2.5 of their 8 cores, 6% of it for deciding checks and 40% for compaction, and their collections took 4 to 12 ms. On
machines selected for low steal, none of 141M checks failed in six minutes. In that run one generator had ended with an error, and its
replacement checked only 30,000 grants of its own. When one of those replicas was then killed and stayed down for three minutes, 167,000 of 76M checks failed. The load machines
were judging their histories meanwhile, and I did not find the cause. On unselected machines a kill and a rejoin, with checks over all 30M grants, failed none of 108M.

Loading takes 17 minutes: 35,000 grants/s at first, near the write window's limit, and 26,000 at the end. The slowest replica's apply thread
is then 70 to 85% busy, a third of it in Pebble reads. Halving the work of compactions ([write-cost](write-cost.md)) did not shorten it: 1,012 s before, 1,032 and 1,020 s after.
Parallel apply is not tried.

## systemd

The machines do not boot with systemd, so systemd 252 ran as the first process of a container on each of five, with the machine's kernel, network and chrony.
The commands of [docs/operations.md](../../docs/operations.md#systemd) worked unchanged. The witness read the kernel's bound under its system call filter, and the
replica got its short time slice. After `systemctl restart`, a SIGKILL and a restart of the witness, the replica resumed by its disk mark within 1.5 s,
and none of 45,089 checks failed.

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
| Check replicas multiplied the leader's traffic, and a bulk load collapsed | See [check-replicas](../decisions/check-replicas.md) | Relays; acknowledgements on the control channel |
| A node with an empty disk could not find a leader whose keys or address had changed (found by reading, while writing `node replace`) | It knew only its `config.json` | Recovery statuses carry the directory. |
| A voter with a slow disk made up to 5,831 checks late in 20 s | It lost its lease, and each quorum round waited for its own apply | It [refuses at once](../decisions/lagging-replica.md). No check failed in two repetitions, with the data on the root disk, where a sync costs a quarter as many operations. |
| A rejoining node fetched from another site | A busy voter missed the wait of 300 ms for a source in the same site | The wait is 2 s. |
| The SDK refused 0.1% of 150,000 checks/s at replicas that were half idle | Its throttle took one delay for a standing queue | It acts only on the replica's signal ([overload](../decisions/overload.md)). Up to 0.04% still fail at 32 machines. |
| The generator ended a run when a short delegation expired in the queue, and skipped the read-back after an outage | It took both refusals for failures | It expects them. |

The spare cores also ran simulator seeds. 3,500 of them found two faults in the product: a leader without a clock offered its role
for ever to a voter with a hung disk, and a resent write that had taken effect was reported as `UNAUTHENTICATED` if its caller was
suspended meanwhile. 64,000 more found three in the simulator. One of those is worth knowing: while a replaced machine still runs
with the same keys it keeps voting, so its disk counts as lost until the new one is a voter, not only until the transfer.
A run of 100,000 found one more in the product: compaction followed the state machine's applied index, which can be ahead of Raft's,
and Raft panicked when it looked for the entries between the two. Only the simulator's small log is short enough for that.

## After the event loops and the check process

Two clusters ran on separate virtual machines, each with five 2-core replicas under `may-freeze` and three or five 8-core load machines. Unless stated, the build was
b2af9a7 with `CGO_ENABLED=0`, and the load was 40,000 checks/s over 100,000 grants with 400 writes/s. The witnesses used the `simulated` source, on clocks that were set to within 0.5 ms.
Each load machine verified its own history, and none had a violation. The hosts stole up to half a core of a replica, and the tunnel took another 0.6.

Without a fault, none of 10.4M checks through the SDK failed in 260 s. The sites' p99 was 10.5 to 11.9 ms, and their revoke p99 135 to 154 ms. In 20 s on the other cluster, the no-op server's p99 was 6.0 to 9.1 ms.
None of the four targets below was met in full.

### Losses of the leader's site

The target is at most 400 late checks in each trial. Every 18 s, both replicas of the leader's site were cut off from all other machines for 5 s. The leadership had returned before each trial. The counts include the heal.

| Build | Late checks in each trial | Longest revoke |
|---|---|---|
| b2af9a7 | 57, 17, 289, 70, 82, 114, 227, 132, 88, 216, 95, 97 | 0.98 s |
| e990829 | 72, 82, 110, 19, 261, 72, 12, 39, **905**, 27, 55, 91 | 0.99 s |

No check got an error. Before the trial with 905, neither replica of the site had a lease, 13 s after the last heal. That fits the backoff in `lease/lag.go`, which grows to 30 s with repeated stalls.
Their checks took a quorum round of 50 ms, so about 800 were in flight at the cut. The survivors kept their leases and half an idle core. This resembles the third cause in
[sdk-failover](../decisions/sdk-failover.md#late-checks-after-the-loss-of-a-site-under-may-freeze). I did not find why the hedges came too late in this trial only.

### Unary gRPC and JSON

The target is no failed check. Each figure is one run of 30 s, or 15 s for the no-op server, over 20,000 grants. Where a cell has several, the first had three load machines and the third used e990829. All others had five.

| Interface | Checks/s | Failed | Failed at the no-op server | p50 of the worst load machine, ms |
|---|---|---|---|---|
| Unary gRPC | 40,000 | 1.5%, 7.9%, 1.6% | 0.2%, 0 | 75, 103, 73 |
| Unary gRPC | 20,000 | 168 | | 61 |
| JSON | 40,000 | 99.8%, 85%, 56% | 94, 0.7% | Over 200 |
| JSON | 20,000 | 8.5% | | 94 |
| JSON | 10,000 | 99 | | 56 |
| Unary gRPC to a forwarding agent | 40,000 | 0 | | 5.7, with a p99 of 15 |
| JSON to a forwarding agent | 40,000 | 0 | | 6.3, with a p99 of 18 |

Unary gRPC at the full rate left a replica 11 to 46% of a core idle. A check needs 45 to 55 ms even at a quarter of that rate, because of its quorum round, so short queues make checks late.

JSON collapses. HTTP/1.1 needs a connection for each waiting check, which is 480 at a replica for 8,000 checks/s at 60 ms. The first run allowed exactly that many, and I took that for the cause.
With four times as many it still collapsed, and TLS handshakes took 35% of a replica's profile against 24% for its loops. Most likely, a longer wait makes the clients open
connections, a timeout closes them, and the handshakes lengthen the wait. Such callers need an agent.

### A bulk load beside the checks

The target is no failed check and no lost lease. A second generator loaded grants in 12 concurrent batches of 1,000. It was too slow for 3M in one run, so two runs of 11 minutes cover
two ranges. Its own grants were not read back. Leases were sampled once a second.

| Stored grants | Late checks | Samples without a lease | Median one-second p99 at a, b and c, ms | p99 of the run, ms | Revoke p99, ms | Loaded per second; in the last 3 minutes |
|---|---|---|---|---|---|---|
| 0.2M, the minute before the load | 0 | 0 | 8.6, 9.1, 5.2 | | | |
| 0.2M to 1.3M | 434 of 26M | 2 | 16, 17, 23 | 17, 18, 34 | 373 | 1,300; 480 |
| 2.3M to 3.5M, with the later hedge below | 5,676 of 26M | 41, at three replicas | 14, 19, 20 | 16, 20, 115 | 410 | 1,410; 740 |

Of those 5,676, 5,389 were at the site with one replica in the first 36 s. That replica had lost its lease repeatedly in the lone load just before.

- **A lone load costs leases.** Without checks or other writes it ran at up to 15,000 grants/s. One replica then had no lease in 45 of 91 samples, and in a second period two others in 22 and 26 of 93.
  The first trailed by at most ten entries, and once stayed without a lease for 6 s while it was idle and current. The pacer allows 175 ms of queue and a lease allows 300 ms of lag,
  so I infer that brief peaks pass the limit, and that the backoff extends each to seconds. A smaller allowance is not tried.
- **The SDK sent batches twice.** It hedged a batch of 1,000 after 5.3 s, but twelve of them queued for longer, and a hedge is applied in full. About 820 batches took 1,450 calls.
  The delay now counts the client's earlier batches, and a sample of 24 s had 39 calls for about 40 batches. The mean rate hardly rose, although the two runs differ in size.
- **The rate still fell after nine minutes,** and I did not find why. A batch that times out is also sent again, which could have the same effect.
- **Checkpoints run during a paced load,** because it stays below the 5,000 grants/s that postpone them. One took 9% of a replica's profile of 8 s.

### Power loss of one replica

The target is about a second. Four replicas with 4.6M grants lost their processes and unsynced writes in turn, under load, and were started 5 s later. The kernel did not reboot.

| Seconds from the start until | First | Second | Third, the leader | Fourth |
|---|---|---|---|---|
| The index is loaded | 3.3 | 2.2 | 2.7 | 2.1 |
| The replica is ready | 5.2 | 5.2 | 4.0 | 4.2 |

The checkpoint was valid every time. The remainder is the rejoin under a new Raft ID, since the disk mark ended with the witness. `saved_mark_beyond_restore` avoids a rejoin, and was not measured.
Of 8.0M checks, 85 were late, all in the second of a power loss.

## After the new back-off and pacer

These runs followed the changes in [lease-backoff](../decisions/lease-backoff.md) and [bulk-pacing](../decisions/bulk-pacing.md#leases-and-racing-checks-in-a-load). Two sets of five 2-core replicas ran under `may-freeze`, with chrony and the kernel time source,
at 40,000 checks/s and 400 writes/s. In the first set, b1 had only a third of a core idle at that load, and its host stole nearly as much. Each generator verified its own history. None had a violation, except one with a wrong clock, which is described below.
The checks covered 50,000 grants and those issued during the run. The bulk loads' own grants were not read back.

### Twelve more losses of the leader's site

The method is that of the earlier trials. Each count has the 18 s of its trial, including the heal. No check got an error.

| Machines | Stored | Standby connections | Late checks in each trial | Longest revoke of a trial |
|---|---|---|---|---|
| First set | 4.8M grants and memberships | No | **13,686**, 27, 196, 52, 73, 91, 89, 84, 72, **1,890**, 103, 55 | 0.91 to 1.29 s |
| Second set | 3.1M grants | Yes | 54, 90, 71, 70, 34, 93, 38, 102, 92, 26, 53, 39 | 0.90 to 1.33 s |

The second run meets the target of 400. In the first I had forgotten `--remote-standby`, which is the SDK's default, so the clients of the first trial waited 750 ms before they dialed another site.
That does not explain the tenth trial. Its cut made 92 checks late, and the other 1,797 came at site b, 1 to 4 s after the heal, with a median of up to 115 ms. I suspect that all clients of that site returned
to the slow b1 before b2 was ready. I had not kept the replicas' samples, and it did not recur on the second set.

### A long load beside the checks

| Machines | Loaded | Late checks | Samples without a lease, of one a second | Median one-second p99 at a, b and c: idle; worst minute of the load, ms | Revoke p99, ms |
|---|---|---|---|---|---|
| First set | 1.6M in 20 minutes | 1 of 50.4M | 3, all at b1 | 8.4, 14.2, 6.3; 13.6, 17.4, 18.3 | 549 |
| The same with another machine for b1, at 578fcf8 | 2.6M in 22 minutes | 1 of 55.2M | 0 | 9.2, 9.9, 9.2; 12.9, 12.5, 22.9 | 406 |

In the first run the pacer followed b1, which had 8% of its two cores idle while the others had 20 to 33%. In the second, the replicas had 12 to 22% idle.
Both runs ended before 3M. Each missed the target by one late check, and by a p99 of over twice the idle one at the site with one replica.

In the second run, the generator of site b reported 8.3M violations. I had left its machine without a time server, and afterwards measured its clock 75 ms behind, where 30 were declared. The 20 retained examples all say
that an interval does not contain true time. The others cannot be inspected, so that generator's 22M checks count as unverified. The other two generators had no violation.

A model later reproduced that on one machine, with a generator that was patched to read its clock 75 ms behind (20,000 grants, 20 s, no bulk load). With `--clock-error 30ms` it reported
64,254 violations in 65,426 checks. A second run with `80ms` had none in 65,481. So the wrong declaration suffices for such a count, although the original answers stay unverified.

### Revokes across a failure

Neither target is met on these machines: 0.3 s across a crash, and 0.6 s across the loss of a site.

| Fault | Longest revoke, ms |
|---|---|
| Crash of a follower; first set, second set | 438, 380; 303, 450 |
| Crash of the leader | 606, 565; 417, 430 |
| Loss of the leader's site under `may-freeze` | 901 to 1,327, as above |
| The same under `continuous`, with 50,000 grants | 663, 647, 843, 655 |

- **A crash** was first known at another voter 122 to 131 ms after the signal. The exit notice follows the end of a pipe, and Linux frees a process's memory before it closes its files, which is the likely cause.
  A thread with a file table of its own could close the pipe sooner. I did not build that, because the notice's safety rests on the pipe outliving every thread.
- **Under `may-freeze`** a silent site's leases are honored for 800 ms, so 0.6 s is impossible. [lease-stall](../decisions/lease-stall.md) explains what shorter ones would cost.
- In the simulator, 12 seeds give 540 to 582 ms for the site under `continuous`. For the leader's crash, 11 give 191 to 227 ms and one gives 442, which I did not examine.

### Restarts

A replica does not serve within a second either. All had a valid checkpoint.

| Fault | Stored | Index loaded, s | Ready, s |
|---|---|---|---|
| Crash | 3.1M | 1.5, 1.3, 1.4, 1.6 | 2.1, 1.8, 2.0, 2.0 |
| Power loss | 4.9M | 2.2, 2.6 | 3.9, 4.4 |
| Power loss; the second under a profiler | 3.1M | 3.0, 4.4 | 4.7, 7.5 |
| Power loss, with `saved_mark_beyond_restore` at that node only | 3.1M | 3.2 | 6.8 |

- Nearly all of the processor time of loading the index was the kernel clearing new pages. These are the [cold pages](../decisions/restart.md#the-checkpoint) of a virtual machine, which its host has taken back.
- The rejoin adds 1.7 s, and 1.3 to 1.4 s in the simulator. It needs new links, three membership changes and a transfer, one after the other. By my estimate, acting on each answer instead of every 100 ms would save 0.2 s.
- The node with the declaration resumed its Raft ID, but was fenced and rejoined after 2 s. I did not try the declaration on all nodes.

## Not fixed in the earlier runs

- A bulk load saturates 2-core replicas, and checks beside it are late: 249,000 of 480,000 in one minute at the site with one replica.
  Nothing gives checks priority over apply. Loading 3M grants took 137 to 182 s in four runs, and 336 s in one.
- With two of five voters down at `polaris-10x`, one of the rest on a host that stole a third of its time, writes timed out and
  millions of checks were late until the load ended. That was before the fix of the collapse, and was not repeated.
- With 5,000 connections the 2-core machines saturate; see [Connections](#connections).

## Mistakes in the method

My first run of `benchmarks/machines` used the `simulated` witness source on clocks that nothing synchronized. They drifted tens of milliseconds apart,
and two replicas refused with `CLOCK_DISAGREEMENT` hundreds of times. The SDK failed over and lost no check, at a p99 of 15 to 31 ms. Unary gRPC and JSON, which
do not fail over, lost 1 to 19% and 14 to 44%. The published set is a second one, on other machines whose clocks were first set to within 0.3 ms. No check in it
failed for that reason, but 4 to 5% and 17 to 40% were still late or unanswered. Its slots of 26 s were tight: 9 of 54 generators started late, by up to 4 s.

Load machines that start when their own grants are loaded measure one another's loading. `--start-at` exists for that, and it still
needs a guess of the loading time: several early windows were contaminated, and are left out or marked in the figures. A generator
with one client sustains about 150,000 checks/s on these machines. With four clients and five cores it sustains 500,000, unless its host steals.

Twice my scripts replaced a cluster by an empty one with the same keys while a late generator still ran. The checker reported up to 4.9M
violations, starting at the second of the replacement. Those runs are void, and were repeated without one. A restart that followed a SIGKILL
at once found the data directory still locked by the dying process and exited, which a service manager would have retried.
