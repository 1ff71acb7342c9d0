# Soak

## Problem

Grants and outcomes are kept for an hour after they end, so memory and disk grow for the first hour of any load. A first soak of 55 minutes could not show that they level
off. It also lost 131,804 of 139M checks, three quarters of them at a site with one much slower machine.

## Method

Commit 267dbd6, built with cgo, on five 2-core machines ([real-machines](real-machines.md)) for 2 hours 4 minutes. The machines were not selected.

- Four generators held 3M grants and sent 40,000 checks/s and 400 writes/s, with standby connections to the other sites. Three stayed at their sites. The fourth, with a
  sixteenth of the load, wrote and checked at all three, so that a write at one site was checked at the others.
- Each machine ran its part of one seeded schedule, with a fault about every minute, timed by `CLOCK_BOOTTIME` because some faults step the wall clock. A fault
  waited until all five replicas were ready, which keeps the run within the fault model. None had to be skipped.
- A "reboot" kills the replica and the witness, which loses the disk mark but not the page cache. Half of the empty and old disks came with one.
- The old disk was always the copy from the start, taken while the replica was stopped by a signal.
- At the end two machines at once lost chrony, got that copy, had their clocks set back by two hours, and marked the kernel synchronized through `adjtimex`.

Each generator read all its grants back and judged its own history: 303M checks, 5.8M writes and 3.0M reads, with no violation. The largest history was 6.8 GiB and took 75 s to judge,
after 4 minutes of reading back. The four were not merged, so the order of indexes between generators was not judged.

## Results

| Fault | Count | Ready after: least, median, most |
|---|---|---|
| Kill | 22 | 3.8, 6.4, 8.4 s |
| Graceful stop | 17 | 4.8, 6.9, 8.9 s |
| Reboot | 6 | 5.8, 7.9, 9.4 s |
| Empty disk | 14 | 20, 26, 34 s |
| Old disk | 11 | 9.5, 28, 36 s |
| Pause of 1 to 10 s | 22 | Within 0.4 s |
| Witness killed for 1 to 10 s | 15 | Within 0.3 s |
| Clock stepped by 3 hours | 11 | Not measured: the probe ran before the last evidence had expired |

18 of 298M checks were late, in three seconds. No write failed, and the longest revoke took 1.04 s. The median second's p99 was 7.5, 9.1 and 8.3 ms at the three sites.
The whole run's was 12, 17 and 46 ms; the last is the site with one replica, whose clients pay 42 ms while it is down. No process exited by itself.

The two restored machines refused with `RECOVERING` for about 40 s, then with `CLOCK_ROLLED_BACK` until chrony ran again. No check failed meanwhile, and the worst second's p99 was 41 ms.

Samples were taken every 10 s. A range is that of the five replicas' medians, in MiB.

| Minutes | RSS | Highest RSS | Disk | Highest disk |
|---|---|---|---|---|
| 0-20 | 1,011-1,035 | 1,190 | 686-729 | 1,222 |
| 20-41 | 1,054-1,098 | 1,553 | 736-773 | 1,321 |
| 41-62 | 1,100-1,143 | 1,389 | 781-801 | 1,378 |
| 62-82 | 1,142-1,222 | 1,344 | 729-745 | 1,416 |
| 82-103 | 1,159-1,174 | 1,573 | 732-770 | 1,358 |
| 103-124 | 1,133-1,286 | 1,649 | 750-779 | 1,332 |

The disk levels off after the first hour. RSS does too, with a step of about 120 MiB that follows a restore from an old disk and ends at the next restart. The samples
above 1.5 GiB were taken while an image replaced a loaded state. That was fixed afterwards ([restart](../decisions/restart.md)), and a later restore on such a machine peaked at 1,131 MiB.

The faults restart each process about every ten minutes, so this run cannot show a slow leak in one process. [churn](churn.md) covers that for storage and state.

## Ten minutes with groups and agents

The code of f2c7ec4 ran for 620 s on five 2-core machines under `continuous`. Eight generators on three machines held 170,000 grants and 1,200 groups,
and sent 40,000 checks/s and 400 writes/s. Of those checks, 22,000 went through 13 agents with the scope `**`. Two generators wrote and checked at all sites.

A seeded schedule injected 43 faults, one at a time: 7 kills, 4 power losses, 3 pauses of 6 s, 11 isolated nodes, 6 one-way partitions,
7 partitions of site b, and 5 pauses of an agent for 1 s.

| Result | |
|---|---|
| Verified, each generator's history by itself | 25.2M checks and 500,717 writes, with no violation. Every grant was checked again at the end. |
| Failed writes; longest revoke | 0; 1.46 s |
| Failed checks | 71,541 of 24.8M: 8,236 in the first 460 s, and 59,064 around three later partitions |
| Checks that agents in their parents' site answered locally | 82 to 91% |
| Replicas that exited by themselves | 0 |

The availability figures are not those of a correct deployment. The witnesses used the `simulated` source, which claims 1 ms, on clocks that were
77 ms apart after six minutes. So a1, a2 and b2 refused with `CLOCK_DISAGREEMENT` 960 times, beside the injected faults. That is the likely
cause of the rise in failed checks, but the run was not repeated with synchronized clocks. It is too short to say anything about memory or disk.

## One hour with groups, agents and synchronized clocks

Five 2-core replicas ran b9f9ec6 with `CGO_ENABLED=0`, under `may-freeze`, with chrony and the kernel time source. The generators and agents ran 01e2242, which had also loaded the data.
Only a1 had `saved_mark_beyond_restore`. The hosts stole 4 to 24% of a core from each replica.

- Seven generators of the workload `teams` on three 8-core machines held 3M grants, 20,000 groups and 1.7M memberships. They sent 40,000 checks/s and 400 writes/s.
- 15,000 checks/s went through three agents with the scope `**`, whose machines were declared `continuous`. One generator, with a sixteenth of the load, wrote and checked at all sites.
- Of the 94 faults, 65 came from a seeded schedule, and a replica's fault waited until all five were ready. I chose the 23 partitions and 6 power losses between them.

Each generator checked all its grants again and verified its own history: **148.0M checks and 6.1M writes, with no violation.** The histories were not merged. The largest had 2.1 GiB and took 14 minutes to verify, far longer than I had planned for.
No write failed, and the longest revoke took 2.4 s.

| Fault | Count | Ready after: least, median, most, s |
|---|---|---|
| Kill | 12 | 1.6, 3.3, 6.3 |
| Graceful stop | 3 | 2.1, 4.8, 5.9 |
| Reboot | 9 | 3.7, 4.9, 11 |
| Power loss | 6 | 4.3, 7.2, 12 |
| Empty disk | 6 | 45, 55, 69 |
| Old disk | 6 | 44, 49, 62 |
| Clock stepped by 3 hours | 6 | 11, 15, 19 |
| Pause of either or both processes; kill of the check process or the witness | 17 | Within 1.4 |
| Pause of an agent for 1 s | 6 | Not measured |
| Partition of up to 9 s, also partial or one-way | 23 | Not measured |

**Availability was much worse than in the first soak: 975,176 of 144.0M checks failed,** most of them by being late. The table assigns each to the latest fault before it, which need not be its cause.

| After | Failed checks |
|---|---|
| Five empty or old disks at site b | 323,693, 278,420, 165,810, 44,518 and 14,771 |
| One clock step at a1, 5 s after a partition of site b had healed | 49,711 |
| Two partitions of c1 | 26,173 and 8,001 |
| The six pauses of an agent, whose callers have no other | 29,055 in all |
| Six partitions of the leader's site | 17 to 115 each |
| The other 74 faults | About 35,000 in all; at most 400 after 65 of them |

The three largest counts were at site b, while b1 rejoined from an image of b2. Then b2 alone had that site's checks, its agent and the transfer. It was also the machine with the most steal, and a third of a core idle on average.
In one sample it was the leader and had no lease. I infer that it was saturated: a transfer's rate limit ignores its source's load, and the SDK stays with a slow replica of its own site. **This is not fixed.** I did not find the causes of the other large counts.

The median second's p99 through the SDK was 10, 14 and 17 ms at the three sites, and 1.6, 5.1 and 3.6 ms through their agents. The agents answered 98, 90 and 75% of their checks locally, and peaked at 953 to 1,079 MiB.

| Minutes | Grants and memberships at the end | Median RSS of the five replica processes, MiB | Highest |
|---|---|---|---|
| 0-20 | 5.1M | 1,112-1,333 | 1,454 |
| 20-40 | 5.5M | 1,157-1,353 | 1,421 |
| 40-60 | 5.8M | 1,253-1,455 | 1,550 |

That leaves out the check process's own heap. Ended grants are kept for an hour, so this run cannot show that memory levels off.
