# Sizing figures of versions 0.1.0 to 0.4.0

This was the sizing page of version 0.4.0, which it calls the current version. The first, second and third releases are versions 0.1.0, 0.2.0 and 0.3.0.

Every node holds all the grants and applies every write, so give all five the same size. The number of grants decides the memory,
the rate of writes decides the disk, and the rate of checks decides the processors. The reference workload below has 3 million grants, 400 writes/s and 40,000 checks/s.

## Processors

The reference workload is measured on nodes with two cores. [Performance](runs-up-to-0.4.0.md) has the current version's processor time per check through the SDK.
Its figures for other clients and for the capacity of one replica are from the third release.

**Under `may-freeze`, that size needs `independent_callers`, and a VMClock device or `saved_mark_beyond_restore`.** Otherwise every check takes a quorum round, which costs about
2.5 times the processor time. Two-core nodes then fail nearly every check of the reference workload. The size that sustains it has not been measured.

Size for the loss of a site: three nodes must then answer all checks. Prefer dedicated cores, because a replica that loses half of its processor
time to other tenants loses its lease. If checks outgrow the voters, add [check replicas](../../docs/membership.md#check-replicas).

An import uses the processor time that checks leave on the slowest replica. On two-core virtual machines, the third release stored about 15,000 grants a second on an idle cluster,
and [1,000 to 4,000 beside the reference workload](real-machines.md#a-long-load-beside-the-checks). Revokes took two to three times as long meanwhile.

## Memory

| Grants | Resident memory of a replica | Measured in |
|---|---|---|
| 3 million | 1.0 to 1.3 GiB | [Two hours with faults](soak.md), first release |
| 30 million, at ten times the load | At most 5.0 GiB | [Runs on five 8-core machines](first-release-scaling.md), first release |

That release had no [check process](../../docs/operations.md#the-check-process), which has a heap of its own. [Performance](runs-up-to-0.4.0.md#targets) has the current version's figure for 3 million grants, with both processes.
Add 128 MiB per core for the [requests in progress](../../docs/contributing/scheduling.md#the-replica) of each of the two processes, and the [reserve](../../docs/limits.md#low-disk-space-or-memory) of 10% below which a replica refuses new grants.

## Disk space

The audit archive needs far more space than everything else. Check replicas have none.

| Data | Size under the reference workload | Measured in |
|---|---|---|
| State and log | 0.7 to 0.9 GiB, which stops growing after the first hour. It briefly doubles while a node fetches a new copy. | [The same two hours](soak.md), and [nine simulated hours](churn.md), first release |
| Audit archive | 69 bytes per write, which makes 2.4 GB a day and 215 GB in the default 90 days | [150 s on a cluster](../decisions/audit-archive.md), second release |

The archive may use [all but 8 GiB of the free space](../../docs/audit.md#retention) by default, and its alert fires at 80% of that. A voter of the reference workload therefore needs
a file system of about 280 GB, unless you shorten the retention. Longer names and reasons take more.

## Disk operations

Checks never touch the disk. Writes share syncs, because the leader appends them in one log entry every 24 ms.

| Each replica, at 400 writes/s | Third release |
|---|---|
| Syncs | 43 a second |
| Data written, with compactions and the index checkpoints that the current version no longer writes | 2.2 MB/s |
| Growth of the data directory in the first five minutes, before any ended grant is deleted | 88 MiB |

`benchmarks/disk` measured these for 300 s on a dev cluster with 300,000 grants, on ext4 in a shared AMD EPYC virtual machine. It counts system calls. Each sync takes
several device operations, depending on the file system, so provision a multiple of that rate as IOPS. [`saved_mark_beyond_restore`](../../docs/deployment.md#reboots-and-restores) adds a second sync to each entry.
