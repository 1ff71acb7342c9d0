# `global` on separate machines

## The question

Do the parts of `global` hold together on separate machines, with the loss of the busiest site, beside the no-op server?
One machine of 32 cores cannot run twelve replicas of 8 cores and their callers, and its replicas share a kernel, a clock and a disk.

A packet costs far more on these machines than on a cloud VM, so a first cluster finds the highest rate and host count that the no-op server
and grantd each sustain. A second runs the loss of the busiest site at that size.

## The answer

[Later runs](#the-second-question) follow this first answer, and have the figures of version 0.5.0.

**No answer was wrong, and the cluster survived the loss of its busiest site without an operator. It met the other targets only at a tenth of the check rate and
the write rate, and never the p99 of 5 ms, which the no-op server missed too.**

| Target | Reached | What binds |
|---|---|---|
| 500,000 checks/s, 1M at peak | 50,000, and 100,000 at peak. Three times that failed 4%, and 0.1% at the no-op server. | The network. Each machine's tunnel used up to 0.93 cores and never more, while the replicas used about 2 of 8. |
| Check p99 5 ms, or 1.5 times the no-op server's | 28 ms against 60 at the worst site. At the quietest site, 17 against 5. | The hosts' steal time, and the confirmation's second round trip |
| 50,000 hosts | 6,000 within the limit on failed checks. 24,000 failed 0.24%. | The network. The machines also allow only 20,000 descriptors a process, which is enough for about 27,000 hosts with one subject, or 9,000 at the no-op server. |
| 10,000 writes/s, revoke p99 500 ms | 1,000/s, with 447 ms. At 10,000/s it was 1.1 s, and 1.9% of the checks failed. | Replicas fell behind and lost their leases. [Later runs](#congestion-control-and-pacer) found causes. |
| At most 0.1% failed with the busiest site lost | 0.11% with 6,000 hosts, and 0.46% with 18,000 | Late answers on machines with steal or a late generator, and the connections after the site's return |
| No revoke over 3 s with that loss | 1.4 s, apart from those in flight in the lost site | |
| Racing checks wait 115 ms | p99 116 to 145 ms at 1,000 writes/s. At 10,000/s, 13% took over 200 ms. | They wait for the slowest of twelve replicas. |
| The first check after an acknowledgement is local | Its p50 and p99 were those of other checks. | |

## Method

Twelve replicas and twelve generators each had a Firecracker VM with 8 cores and 32 GiB. The round trips were 85, 170 and 230 ms, and 2 to 3 ms within a site. The cluster was set up as
[docs/deployment.md](../../docs/deployment.md) says, with `may-freeze`, two confirmers, and chrony following one server. A no-op server ran on each replica's machine.
Traffic passed through a user-space tunnel on the machines' own cores, and the hosts stole between none and five of a machine's eight cores, changing within seconds.
**Each row is one run, so differences of a factor of two can be noise.** Both clusters together took 161 core-hours.

Each generator ran `grantd bench --workload global --site S --part N --parts 4`. `bench merge` combined the results, and `bench verify` checked the histories of
each run below together: 42M checks without a violation. The hosts of the no-op server had no discovery. The build was that of commit b5d84d37.

## Rates and hosts

Each run lasted 24 s over 60,000 grants. Checks double for the middle half, and writes are 2.5 times as frequent for 2 s. Latencies are milliseconds.

| Server | Hosts | Checks/s before the peak | Writes/s | p50 at a | p99 at a, b, c | Failed checks | Revoke p99 |
|---|---|---|---|---|---|---|---|
| No-op | 6,000 | 12,500 | | 1.5 | 24, 4.0, 11 | 0 | |
| grantd | 6,000 | 12,500 | 1,000 | 4.3 | 31, 14, 20 | 0.0015% | 467 |
| No-op | 6,000 | 50,000 | | 2.4 | 60, 5.1, 44 | 1 of 1.8M | |
| **grantd** | 6,000 | 50,000 | 1,000 | 6.6 | 27, 17, 28 | 5 of 1.8M | 447 |
| No-op | 6,000 | 150,000 | | 4.7 | 77, 7.9, 16 | 0.10% | |
| grantd | 6,000 | 150,000 | 1,000 | 12 | failed, 27, 33 | 4.0% | 975 |
| grantd | 24,000 | 50,000 | 1,000 | 9.0 | 118, 73, 39 | 0.24% | 705 |
| grantd | 6,000 | 50,000 | 10,000 | 9.0 | 64, 143, failed | 1.9% | 1,147 |

In the second and fourth rows, every failed check had raced a write. In the fourth, a replica of the busiest site used 1.3 to 1.5 cores at the peak.

At 10,000 writes/s, 99% of the writes succeeded, but a grant's p50 was 0.8 s and its p99 7 s or more. About every 7 s revokes stalled for 0.9 s. The leader and c1 logged `LAGGING`, and
site c confirmed only 65% of its checks. One replica of that site had three cores stolen throughout, but c1 had almost none, so steal may not be the whole cause.

## The loss of the busiest site

At a third of the run, site a's servers were stopped with `SIGSTOP`. Within 1.5 s the site was cut off, generators included, and its replicas' processes were killed with their witnesses.
They restarted at half of the run, and the traffic returned at two thirds. The load was 50,000 checks/s, 100,000 during the loss, and 2,000 writes/s. The leader was in site b.

| Server | Seconds | Hosts, and new ones | Stored grants | p99 at a, b, c | Failed checks | Failed while the traffic was moved | Longest revoke at b and c | Ready after the restart |
|---|---|---|---|---|---|---|---|---|
| No-op | 60 | 6,000; 2,000 in 2.5 s | | 52, 6.6, 13 | 0.008% | 0 | | |
| grantd | 120 | 6,000; 2,000 in 5 s | Under 1M | 91, 26, 80 | 0.11% | 0.06% | 1.0 s | 9 to 11 s |
| grantd | 240 | 18,000; 6,000 in 10 s | 28.6M | 172, 139, 103 | 0.46% | 0.38% | 1.4 s | 27 to 38 s |

All but 17 failed checks were late answers. No write failed in sites b and c. In the second row, one generator of site a had three quarters of the failed checks.

In the last row, the checks covered the run's own 500,000 grants. The others came from two earlier loads, which were stopped at a time limit and not read back. Those ran at 24,000 grants/s.
A replica then had at most 5.4 GiB of resident memory. A voter's disk held 4.7 GiB of state, 0.5 GiB of log and 2.7 GiB of archives. Each surviving replica took 370 new connections
a second during the surge, for about 0.6 cores. Site a had 63% of the failed checks. Its generators were up to a second late: one had five cores stolen, and all four collected garbage.

**A bug, since [fixed](../decisions/fleet.md).** Within 8 s of the site's return, the connections of a surviving replica rose from 13,000 to 21,500, and they stayed there. Site a's replicas reached as many. Most of site b's failed checks fell in those 8 s.
I infer that the hosts of site a, which could reach no replica, dialed every remote one. The [limit on standbys](../decisions/fleet.md) applies only while a client's own site works, and nothing closes the surplus afterwards.

## What the first cluster found

Its site a had up to 4.5 cores stolen from a replica. With 6,000 hosts and 50,000 checks/s, the no-op server had a p99 of 59 ms and failed 0.008%, and grantd, with 2,000 writes/s, 139 ms and 0.24%.

| Symptom | Cause | Change |
|---|---|---|
| A replica admitted 4,700 streams of one subject | The check process reserved descriptors that it does not need | [fleet](../decisions/fleet.md) |
| `epoll_ctl` took 14% of the check process | Lending a loop cost time for each of its sockets | The same |
| Up to 12.5 connections per host | Probably the hedges of the first discovery | The same. The second cluster had 6.1 at most before a fault. |
| A bulk load ran at 17,000 grants/s, and single grants of the same subject waited 8 s behind it | The leader's pacer narrowed its window with the slowest replica's jitter, and the generators had 144 batches in flight | The pacer was changed, and the generators now share 40 batches. |

I first took 11,250 writes/s for the cluster's limit. It is the mean offered rate of a run with a peak.

## The second question

Why do replicas lose their leases at 10,000 writes/s? The logs of the runs above show that both voters of site c lost the leader for a round trip or more every 10 to 25 s, at any load.
That is the period at which BBR, the default congestion control of these machines, limits a connection to four packets. The delay proxy ends TCP on loopback, and this kernel has no `netem`,
so only separate machines show how TCP behaves at these distances. The same cluster compares BBR, CUBIC and Reno, and the pacer with and without its jitter filter.

## Congestion control and pacer

**BBR and machines that lose CPU time cost leases, and probably the pacer's jitter filter did too. BBR and the filter are removed. With CUBIC and without the filter, 10,000 writes/s failed 0.07 to 0.6% of the checks
and no write, where 0.3 to 7.9% had failed before. The revoke p99 was still 0.6 to 1.0 s, so the targets remain missed.**

Two more clusters of the same shape ran, with smaller generators. Each run lasted 24 s, after a restart of all replicas, and the variants alternated. The hosts stole up to 5.5 of a replica's 8 cores, differently in each run,
and the leader was b1 or b2. **That noise is as large as the differences.** I replaced four machines of the first cluster for their steal, one of them twice. No generator found a violation in its own history.

Each cell lists the runs at 10,000 writes/s. The first cluster had 1,200 hosts and 10,000 checks/s, and the second 6,000 and 50,000.

| Cluster | Congestion control | Jitter filter | Failed checks, % | Revoke p99, ms | Failed writes |
|---|---|---|---|---|---|
| First | BBR | Yes | 1.1; 7.9 | 1,163; 1,212 | 21,000; 90,000 |
| | BBR | No | 1.1; 0.17; 4.3 | 1,491; 786; 1,245 | 8,600; 0; 53,000 |
| | CUBIC | Yes | 3.2; 1.8 | 1,475; 1,671 | 6,500; 23,000 |
| | **CUBIC** | **No** | 0.07; 0.27; 0.16 | 647; 565; 975 | 0; 0; 0 |
| | Reno | Yes | 0.29; 0.44 | 770; 1,098 | 0; 0 |
| | Reno | No | 1.7; 7.2; 2.1 | 1,098; 1,196; 885 | 49,000; 71,000; 16,000 |
| Second | BBR | Yes | 0.33; 1.7 | 745; 1,180 | 0; 4,300 |
| | BBR | No | 0.15 | 705 | 0 |
| | **CUBIC** | **No** | 0.60; 0.07 | 1,049; 647 | 0; 0 |
| | Reno | No | 1.3 | 1,311 | 4 |

The table omits a run of CUBIC with the filter whose generators started too far apart to be merged, and in which site c lagged for 11 s. It also omits the first three runs, before the replacements. BBR failed 4.3% there, and the other two could not be merged.
In two runs the restart for the next one interrupted the reading back of the grants.

A lower rate separates BBR's effect from the machines' capacity. These runs had 3,000 writes/s, 12,500 checks/s and no filter:

| Congestion control | Times that a voter of site c lost its leader | Failed checks, % | Revoke p99, ms |
|---|---|---|---|
| BBR | 4; 5; 4 | 0.019; 0.048; 0.033 | 631; 680; 713 |
| CUBIC | 0; 0; 0 | 0.13; 0.014; 0.020 | 770; 639; 680 |
| Reno | 0; 0; 0 | 0.19; 0.007; 0.005 | 803; 532; 492 |

The first runs of CUBIC and Reno had about twice the steal in site a that the first of BBR had.

- **Reno is not shown to beat BBR at 10,000 writes/s.** In its three bad runs of the first cluster, the leader retransmitted 35 to 108 packets to c1, and then had a backlog behind a window of 46 to 87 packets. That machine had 2 to 5 cores stolen.
  The replicas ran as root, which may select CUBIC. On this kernel, an unprivileged replica gets Reno.
- **A lagging relay takes its site with it.** In nearly every bad run, c1 fell behind, and c3 and c4 lagged with it, although c2 mostly did not. A check replica keeps the first voter of its site as its relay while that answers lease rounds.
  Once it does not, the leader sends the log directly, on connections whose windows are still small. Those took 1 to 2 s to drain their first megabyte.
- **The log takes about 400 bytes a write,** or 4 MB/s for each copy. The leader sends two copies to a relay: one for itself, and one to forward.

## All of it again

These runs used commit 498aeb1c on the second of those clusters, with 6,000 hosts and 50,000 checks/s, or 100,000 at peak. Each row is one run, and the machines are not those of the first question.
The loss of site a was injected as before. The two clusters took 188 core-hours.

| Server | Seconds | Writes/s | Site a lost | p99 at a, b, c | Failed checks | Revoke p99, and longest |
|---|---|---|---|---|---|---|
| No-op | 24 | | No | 35, 19, 33 | 0.023% | |
| **grantd** | 24 | 1,000 | No | 36, 41, 15 | None of 1.8M | 360; 381 |
| No-op | 60 | | Yes | 11, 11, 11 | 0.0004% | |
| **grantd** | 120 | 2,000 | Yes | 24, 44, 69 | 0.010% | 705; 1,196 |

With the loss, grantd met the limits of 0.1% failed checks and 3 s for a revoke, and no write failed. It missed the p99, which is 16 ms by the no-op server's. Site a was ready 13 to 15 s after its restart.
The connections of b1 rose from 3,300 to 4,500 with the moved hosts, and to 6,000 when the network returned. Within 30 s they fell to 5,000. I did not identify the 550 that remained.

A first attempt at both runs with the loss cut site a off 1.2 s before its traffic moved, because I had overlooked the generator's warm-up. In that time, 71,000 checks could reach nothing, with either server.
`bench verify` checked the joint histories of both of grantd's runs with the loss, and of the two with CUBIC at 10,000 writes/s on this cluster: 24M checks without a violation.

## The CPU time of a check

On one machine, `--scale 0.1` had used 205 µs per check. A profile of a3 at about 15,000 checks/s and 11,000 writes/s shows nothing that is cheap to remove.
The check process used 0.7 cores, or 47 µs a check. System calls took 40% of that and the decisions 3%, and no other function of grantd took more than 2% by itself.
The replica process used 0.3 to 0.7 cores at 1,000 writes/s, and 1.0 to 1.5 at 11,000. At `--scale 0.1` a replica has only about 6,000 checks/s, so its writes and its protocol probably account for a third of that figure.
