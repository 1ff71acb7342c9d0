# Where the time goes

The job is the load of 3M grants, and then 40,000 checks/s with 400 writes/s. The figures are from one run: the first 253 s of [the hour of faults](hour-of-faults.md), before its first fault. That entry has the commit and the method.

| | Loading the grants | Checks and writes |
|---|---|---|
| Machines | **Five replicas as processes on one VM**, with 2 Xeon cores each and one shared disk. Sites are 30, 42 and 75 ms apart, and the clock setting is `may-freeze`. | The same |
| Size | The full size: 3M grants, in batches of 1,000 with 12 in flight | The full size: 40,000 checks/s over 240 connections and 400 writes/s, for 118 s |
| Other work on the VM; steal on the replicas' cores; CPU pressure of the whole VM | 98% of 18 other cores; 1 to 2%; 71% | 98%; 2%; 74% |
| **Time** | **134.4 s** | The schedule fixes the duration, so the time is that of a request. |
| **Limit** | **About 38 s** | **42 ms** for a check at site c, and 30 ms at a and b. **At least 42 ms** for a write at site c. |
| How the limit is counted | Every replica applies every grant. [The estimate](../decisions/write-path.md#roofline) for a write without its call is 25 µs, made on a faster processor, so 3M × 25 µs ÷ 2 cores. The present code used 76 µs on the leader, which would take 114 s without any idle time. | Each request needs one round trip to the nearest majority. A write must also outlast or reach every other site's checks, which this bound leaves out. |
| Half of the machines had finished | 134.2 s. Four of five had all grants in that sample; samples are 1 s apart. | No machine finishes. |
| 90% had, and the last one had | With five machines, both mean the last: b1, between 134.2 and 135.2 s | |
| Long tail | None by that definition, and under 1 s from the first machine to the last. Half of the grants took 65 s, and 90% took 121 s. | |
| Typical request | A batch: 1.0 s on average at the replica | A check: 40, 40 and 50 ms at sites a, b and c. A revoke: 132 to 152 ms on average at the replica. |
| Slowest 1% | A batch: between 1 and 1.5 s | A check: 49, 50 and 60 ms. A revoke: over 0.5 s. |
| Share of the replicas' cores, up to 90% of the grants: computing | 78%: apply 36, compactions and flushes 14, audit archive 11, log and protocol 8, scheduler 5, other 4 | 33%: log, rounds and clocks 12, check path 7, scheduler 6, apply and storage 5, other 3. The decisions themselves take 0.9. |
| Sending and receiving, with TLS | 3% | 8% |
| On disk | 3% in the file system, and 1% idle during I/O | 1% in the file system. Another 8% was idle during I/O, while others wrote heavily to the disk. |
| Waiting | 15% idle. The disk's tasks, mainly the serial apply, computed for 84% of the time. They waited for Pebble's commits, which include the log's syncs, for 14%, and for flushes for 6%; these overlap. | 49% idle, for the next request or the reply to a round |
| Why the last were last | b1 lacked 394 grants, which is less than one log entry: it was waiting for the log. The leader b2 had the most work, with 87% of its cores against 81 to 83%. | Site c is slowest because of its distance. The slowest writes, up to 1.5 s, were in three seconds with I/O pressure on the shared disk. |

The shares are samples of `perf record -e cpu-clock -F 49 -g` on the replicas' ten cores: the first 119 s of the load, and 40 s of the checks. The time idle during I/O is from `/proc/stat`.
The waits of apply are from Go execution traces of 5 s on three replicas. Times of batches and writes are from the replicas' `grantd_call_duration_seconds`, whose buckets are coarse.
The main generator's report was lost. The checks' latencies are therefore the medians over 29 fault-free seconds, three minutes later, of a second generator with 500 checks/s beside the full load.

## What stands in the way of the limit

- **The load is bound by each replica's processor, and first by its serial apply.** In the traces, the disk's tasks ran for 4.2 to 4.3 s of 5, and the two cores were 83% busy.
  The network and the disk took 6% of the cores together, and the generator a third of one core. More cores would give at most a fifth, so the CPU time of a grant must fall from 76 µs toward 25.
- **A check is bound by the round trip between sites.** The median at site c is 50 ms, of which 42 are that round trip, while half of the cores are idle.
  Only a proof that stays within the site lowers that, as [a confirmer](../decisions/confirmation.md) or a lease does.
