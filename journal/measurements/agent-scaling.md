# Where local answers stop scaling

No write waits for an agent ([subleases](../decisions/subleases.md)), so the limit should be the parents' packets. One run tested that with 1,000 agents.

## The run

Five replicas of 8 cores, and 100 virtual machines of 2 cores with ten agents each, all with the scope `**` and under 20,000 grants. On each machine, nine
agents shared 400 checks/s of unary gRPC for 50 s. The tenth got no checks, and was paused for 2 s, resumed, killed and restarted about every
11 s. The cluster took 400 writes/s, and the run without agents 300. Near second 37, the parent a1 was killed under about 200 agents.

| Measure | Result | Target |
|---|---|---|
| Wrong answers, each machine's history verified by itself | 0 of 2.09M | 0 |
| Failed checks | 444, all answered but later than 200 ms | 0 |
| Revoke p99 at sites a, b and c | 207, 170 and 203 ms, against 133, 115 and 137: 1.5 times | 1.3 times |
| Local checks before the kill | 99.0 to 99.9% by site | 99% |
| CPU of a replica's process | 1.1 cores, against 0.54 | |
| The death of a1 | No failed check in its site. All 23 reconnections of sampled agents resumed without a snapshot. | |

The late checks were on four machines of site b, from which the hypervisor took 10 to 42% of the CPU time; the median machine lost 4%.
The median machine's p99 was 11 ms, so ten agents on two shared cores are no faster than a remote call.

The sublease explains 35 ms of the 55 to 74 that revokes gained. The rest is probably the replicas' own messages waiting behind the
agents': the median of a remote check at site a rose from 1.8 to 6.5 ms. A run of 1,000 agents on one machine was not made.

## Limits

| Limit | Cause | Remedy |
|---|---|---|
| 200 to 400 agents for each parent, on this network | A parent writes to all its agents at once, 67 times a second. The mean delay at site a was 10 ms with 200 and 13 ms with 400, of a margin of 20. | More check replicas; they are parents too |
| The ratio of revoke latencies | The duration alone makes it 1.28 in the simulator. | A shorter duration, on a better network |
| Memberships, action sets and revocations go to every agent | The parent keeps no state for a scope. | Not built: filtering them by what reaches the scope |
| Each snapshot scans all grants | They are stored by ID. | Up to 256 waiting agents share a scan. It was not timed at 3M grants. |
| Agents stay with the surviving parent | Only a failure moves an agent. | Not built: rebalancing |
| A long import during a snapshot | The agent needs another if the 16 MiB of recent changes are replaced meanwhile. | It forwards until the import ends. |
