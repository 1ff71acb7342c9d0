# An hour of faults and expiry storms

## Problem

[The last soak](soak.md#one-hour-with-groups-agents-and-synchronized-clocks) failed 0.7% of its checks, and kept too little to explain most of them. An expiry storm with a site down had not been repeated with the default clock setting at full size.

## Method

| | |
|---|---|
| Replicas | Commit b27bc1c5 with `CGO_ENABLED=0`, from `grantd dev up --host-clock may-freeze --cores-per-replica 2`: five voters under sync leases, without confirmers. No fix that followed from this run is in it. |
| Machine | One VM with 32 Xeon cores at 2.8 GHz. The replicas had ten, and the generators shared four with the delay proxy and the monitor. |
| Other work | Builds and tests used 90% of the other 18 cores, and the same disk. The VM's CPU pressure averaged 64%. Steal averaged 3% on the run's cores, **with peaks of over 60%**. |
| Load | `grantd bench --directory D --connections 240 --duration 3600s --remote-standby --shards 1`: 3M grants, 40,000 checks/s and 400 writes/s. With 1,000 connections, the four cores were nearly saturated. |
| Faults | One at a time, drawn with seeds from 23 kinds of `grantd dev fault`, and held for 2 to 9 s. The next followed 20 s after all five were ready. I restarted the script three times to change the storms and to hold the last faults for 20 s. |
| Records | The replicas' logs; each second, their metrics and each core's time; and each failed check's time, site and reason, from a generator that was patched to print them |

A check has failed if it got an error, or no answer within 200 ms. The run had no groups, agents or sessions, so it does not repeat the last soak.

## Results

**1,165,976 of about 144M checks failed, or 0.8%,** through 52 faults, five storms and one copy of each disk. One burst under heavy steal had 83% of them. No write failed, and the slowest took 8.8 s.

**The history has no violation** in 148M checks, 4.4M writes and 1.5M reads, and neither have those of the five storms. A first verification reported 714, which were [an error of the checker](../bugs/checker-keeps-revoked-grants.md).
My time limit ended the main generator during its own verification, which lost its report. The counts of failures are from the lines that it had printed.

The table assigns each burst by its time and the steal in it. Only the rows with a link, and the steal during the rejoin, were examined further.

| Cause | Bursts | Failed checks | Largest burst |
|---|---|---|---|
| Steal of about 50%, during which c1 also rejoined from an empty disk | 1 | 966,422 | 966,422 |
| Other seconds with at least 10% steal, mostly during storms | 29 | 73,779 | 25,359 |
| [A site that lacks the last commit](../bugs/survivor-lacks-last-commit.md) of the leader's lost site, which was fixed afterwards | 3 | 72,419 | 30,626 |
| [A storm's writes](#expiry-storms), or its generator | 71 | 41,153 | 8,933 |
| The failover in the first 2.5 s of a fault | 38 | 11,359 | 1,530 |
| No cause established. One burst came with a saturated leader, and one with I/O pressure. | 9 | 844 | 560 |

- **Steal.** The largest burst lasted for 41 s, in which the host withheld 35 to 65% of the cores and the generator sent up to 2.3 s late. It had all of the run's 8,734 errors, mostly `NO_QUORUM` and `CLOCK_UNCERTAIN`.
  It began 4 s before the fault, and ended as the steal fell to about 25%, so the overload did not sustain itself.
- **Failover.** When a whole site is cut off, the checks in flight there are late, for about 0.1 s of its traffic. The SDK waits 100 ms for a decision, and the other site then needs a round trip and a quorum round.
  A few single checks took up to 1.8 s. That is the length of the writes' stall, so they probably raced a write.
- **Not explained.** While site b was cut off, some writes of its generator waited for over 5 s, although the other sites had a leader after 1.3 s. The SDK's budget for hedges is the suspect.

## Restarts

| Fault | Ready after the repair, s | Where the time went |
|---|---|---|
| Kill or stop, for up to 9 s | 6.5 to 10.1 | Opening the disk took 5.2 to 8.8 s. |
| The same, twice | 12.4 and 13.9 | After opening the disk, the voter [got no entries](../bugs/slow-restart-under-load.md) for 5 and 4 s. That bug is fixed. |
| Kill for 20 s, twice, and a partition of one voter for 20 s | 82.7, 23.7 and 49.9 | I added these to confirm that bug. In the first, the applied index stood still for over a minute. |
| Reboot or power loss | 7.0 to 10.7 | Opening the disk, and about 2 s for the rejoin |
| Power loss for 105 s, in a storm | 14.5 to 24.3 | Opening the disk took 5.5 to 10.1 s, and installing the missed entries 3 to 12 s. |
| Empty disk | 12.0, 13.4 and 35.9 | The image took 10 to 11 s, and 27 s under 52% steal. |
| Old disk | 23.8 and 26.7 | Opening it took 4 s, the image 10 to 12 s, and installing that 6 to 7 s. |
| Any other | Within 1.9 | |

## Expiry storms

A second generator ran `--workload storm-outage --grants 100000 --check-rate 500 --write-rate 1 --burst-rate 1` beside the first, or `--workload storm` for the row without further writes.
It issued 200,000 grants, which expired in one minute. A site had no power from 15 s before that minute until 30 s after it. No storm's history had a violation, and no check got an error.

| Further writes | Site down | Late checks: failover | The minute of the expiries, of 2.4M | Slowest revoke in that minute, ms | Survivors' cores, % busy | Generators' cores, % busy | Steal, % |
|---|---|---|---|---|---|---|---|
| None | b | 1,174 | 278 | At most 504 | 57 to 63 | 71 | 10 |
| 3,333 grants and 300 revokes a second | c | 108 | 89 | 401 | 70 to 83 | 75 | 2 |
| The same | a | 354 | 9,321 | 524 | 78 to 86 | 67 | 6 |
| The same | b | 1,534 | 25,136 | 680 | 74 to 89 | 75 | 1 |
| The same, with saturated generators | b | 712 | 10,779 | 573 | 64 to 83 | 91 | 0 |

The revokes are the second generator's. It sent almost none in the first row, which therefore has the slowest write of any kind.
The last row was the first storm. In the later ones, the second generator moved to the failed site's cores during the outage. Of the first row's 278, 268 were in 0.6 s with 33% steal.
While its grants were first issued, the storm of the fourth row had another 47,000 late checks, at up to 25% steal and with all five replicas running.

**The expiries cost nothing that a profile shows, and the further writes do.** With site b down, reclaiming took 0.1% of the survivors' cores.
Apply took 12%, sealing the audit archive 10%, the writes' calls 7% and compactions 4%, which left 15% idle. A check from site b then has 105 ms of round trips, so a queue of 95 ms makes it late.
That is a lack of capacity, and was not fixed. The storm under `continuous` with 2,000 connections, which [failed 82 to 162 checks](../decisions/storm-outage.md), was not repeated in that form.
