# The first release on separate machines

These runs are from commit aa159ba and before, and [leave out the checks that race a write](first-release-performance.md).

These figures are from Firecracker virtual machines (AMD EPYC, 4 GiB per core) in three sites with round trips of 30, 42 and 75 ms,
with chrony and the `kernel` time source. Their traffic passes through a user-space tunnel that costs about as much CPU as the replica,
and a round trip within a site takes 2 ms. Their hosts are shared, their speeds differ by a factor of two, and a host can steal half of a
machine's time for minutes. Except for the soak, the `polaris-10x` restart and most of the faults, the machines with the most steal time were discarded
before a run. Compare with the no-op server, not with [one machine](first-release-performance.md).

No run had a violation. A failed check is an error or an answer after 200 ms.

| Target | Result | Met |
|---|---|---|
| Check p99 of 2 ms | 7 to 43 ms; the no-op server has 5 to 16 | No |
| Check p99 at most twice the no-op server's | 1.3 to 1.9 times in alternating runs, with one client per site | Not with 600 connections or more |
| Revoke p99 of 200 ms | 176 to 195 ms; 303 ms in a run with much steal time | Mostly |
| `polaris-10x` within 12 GiB | 5.0 GiB | Yes |
| Flat memory and disk under faults | Level in the second hour | Yes |
| 90% of linear throughput at 32 machines | 90%; 112% against a run of five in which a load machine fell behind | Yes |
| Revoke p99 at 32 machines within 1.25 times | 1.6 times; 2.2 at saturation | No |

## Run the benchmark

[Deploy](../../docs/deployment.md) a cluster. Copy `cluster.json`, `ca.crt` and `clients/` to one load machine per site, and synchronize
their clocks. Each runs its site's share, with a start time that leaves room for loading the grants:

```sh
grantd bench --directory prod --site east --grants 1200000 --check-rate 16000 --write-rate 160 --connections 2 \
  --duration 20m --start-at 2030-01-02T15:10:00Z --seed 1 --clock-error 10ms --history east.history --json
grantd bench judge east.history central.history west.history
```

Each generator checks only its own grants. Run a further one without `--site`, so that writes at one site are checked at the others.
Add `--remote-standby` if you inject faults. A history takes about 60 bytes per check.

For the reference, run `grantd bench serve-noop --config config.json` in place of `grantd serve`, and add `--target noop`.

## `polaris` on five 2-core machines

40,000 checks/s and 400 writes/s. Each figure is that of the worst site, in ms. The runs of 30 s alternated, with 100,000 grants.

| Server | Run | Check p50 | p99 | p99.9 | Revoke p99 | Failed checks |
|---|---|---|---|---|---|---|
| No-op | 3 × 30 s | 3.1, 4.4, 2.8 | 13.4, 16.1, 13.4 | 21, 23, 20 | | 0 |
| grantd | 3 × 30 s | 3.5, 4.2, 4.5 | 17.2, 23.3, 26.1 | 31, 35, 63 | 176, 195, 190 | 0 |
| No-op | 1 min, before the next row | 3.7 | 9.2 | 13 | | 0 |
| grantd | 20 min, 3M grants | 4.8 | 43 | 86 | 303 | 11 of 48M |
| No-op | 30 s, 5,000 connections | 3.4 | 35 | 60 | | 0 |
| grantd | 30 s, 5,000 connections | 44 | Over 200 | Over 200 | 1,327 | 3.8% |

The first four rows have one SDK client per site. In the long run a minute's median p99 was 5 to 12 ms at a site whose machines had little steal time,
and 29 to 38 ms while a host took 70 to 80% of one of a replica's cores. Peak RSS was 1.0 GiB. With thousands of connections every check is its own
packets, which saturates these machines.

## Faults

Under that load, one fault at a time. Each figure is the worst of up to three runs. Without a fault the worst one-second p99 is 8 to 182 ms.

| Fault | Failed checks | Worst 1 s p99 | Longest revoke |
|---|---|---|---|
| Power loss: the leader | 0 | 42 ms | 0.9 s |
| Power loss: the leader's site | 1 | 156 ms | 1.6 s |
| Power loss: all five, for 3 s | All, for 11 to 18 s | | Timed out |
| A machine destroyed, then `node replace`; ready after 47 s | 0 | 122 ms | 1.0 s |
| The leader's site cut off for 15 s | 0 outside it | 83 ms | 1.2 s |
| The same, only its outgoing packets | 0 outside it | 80 ms | 1.2 s |
| The same, only its incoming packets | 0 outside it | 139 ms | 2.0 s |
| 2% of all replicas' packets lost for 20 s | 10 | 104 ms | 0.5 s |
| One disk limited to 20 operations/s for 20 s | 0 | 116 ms | 0.5 s |
| One disk full; the replica exits and is restarted | 0 | 98 ms | 0.9 s |
| One clock stepped by +3 h, or two by -3 h | 0 | 87 ms | 0.3 s |
| An old disk restored at the site with one replica; ready after 29 s | 0 | 80 ms | 1.0 s |
| That replica killed; ready after 3.1 s | 0 | 67 ms | 1.0 s |

A power loss drops unsynced writes. Every grant was checked again after two of the runs, and nothing acknowledged was lost.

Loading 3M grants takes 3 to 4 minutes and saturates a 2-core replica, so checks beside it can fail. Throttle a bulk load on such machines.

## Soak

2 hours 4 minutes of that load at 3M grants, with 118 faults, one a minute on a random machine: kill, graceful stop, pause, reboot, witness
failure, empty disk, old disk, clock step. After two hours two machines got the disks copied at the start, with clocks two hours back that
claimed to be synchronized. They fetched the state, refused with `CLOCK_ROLLED_BACK`, and were ready 3.4 s after chrony was started again.

| Measure | Result |
|---|---|
| Failed checks | 18 of 298M, all late answers; none during the final restore |
| Longest revoke | 1.04 s; no write failed |
| RSS, a replica's median | 1.0 GiB at first; 1.1 to 1.3 GiB throughout the second hour |
| Disk, a replica's median | 690 to 730 MiB at first; 730 to 780 MiB in the second hour; at most 1.4 GiB, during a transfer |
| Ready after a kill, a stop or a reboot | 3.8 to 9.4 s |
| Ready after an old or empty disk | 10 to 36 s; median 27 s |

The soak ran commit 267dbd6, which holds two check indexes while it installs an image, and reached 1.6 GiB then. The current code holds one, and reached 1.1 GiB.
[journal/measurements/soak.md](soak.md) has the method.

## `polaris-10x` on five 8-core machines

30M grants, 400,000 checks/s and 4,000 writes/s from five load machines. Latencies are ranges over those machines.

| Measure | No-op, 1 min | grantd, 6 min | With a restart and a rejoin, 4.5 min |
|---|---|---|---|
| Grants checked | | 24M | 30M |
| Check p50 | 1.8 to 7.0 ms | 3.3 to 4.2 ms | 4.5 to 4.8 ms |
| Check p99 | 4.3 to 28 ms | 9.0 to 13.3 ms | 13 to 22 ms |
| Check p99.9 | 8 to 103 ms | 13 to 19 ms | 28 to 47 ms |
| Revoke p99 | | 139 to 164 ms | 184 to 344 ms; the longest took 0.95 s |
| Failed checks | 0 of 24M | 0 of 141M | 0 of 108M |

The last column is from other machines. Two of its load machines started 70 s early, while the others were still loading, and 36 of their writes failed.
A replica that loses half of its cores to steal time loses its lease, and checks fail if it is the only one in its site.

| Measure | Result |
|---|---|
| Loading 30M grants | 17 minutes |
| Peak RSS | 5.0 GiB; 4.9 GiB during a rejoin |
| Disk | 5.6 GiB |
| Ready after a kill, under load | 20 s |
| Ready after an empty disk, under load | 75 s |

## Check replicas

Each 2-core machine has a load machine of its own, and the cluster takes 400 writes/s. After 25 s a voter at a site with check replicas is paused for 18 s.

![Check throughput and revoke p99 at 5, 8, 16 and 32 machines](../images/machines.png)

| Offered to each | Machines | Checks/s answered in time | Revoke p99 | Paused: checks/s | Paused: the one stall | Paused: longest revoke after it |
|---|---|---|---|---|---|---|
| 150,000/s | 5 | 750,000 | 178 ms | 600,000 | 0.9 s | 201 ms |
| | 8 | 1.20M | 203 ms | 1.05M | 0.9 s | 221 ms |
| | 16 | 2.40M | 256 ms | 2.25M | 0.8 s | 291 ms |
| | 32 | 4.80M | 248, 287, 311 ms | 4.65M | 1.0 s | 270 ms |
| 500,000/s | 5 | 1.84M | 238 ms | 1.88M | 0.9 s | 244 ms |
| | 8 | 3.22M | 256 ms | 3.25M | 0.9 s | 270 ms |
| | 16 | 6.85M | 311 ms | 6.68M | 0.9 s | 307 ms |
| | 32 | 13.1M | 520 ms | 13.4M | 1.9 s | 532 ms |

500,000 checks/s saturate the voters and some load machines, but not most check replicas. At 5 machines one load machine fell far behind, and its voter is the one
that was paused. Against the mean of the other four, 32 machines answer 90% of linear. Each revoke p99 is the worst site's, and rests on 240 to 480 revokes.

The leader sends the log once per site for all its check replicas, and a voter there forwards it: 1.5 MB/s to other sites at 32 machines, against 0.8 at 5.
In a site without a voter each replica gets its own copy. Beyond 8 machines, give the voters more cores: with four, revoke p99 at 150,000 checks/s was 162 ms at 5 machines,
and 213 and 258 ms at 32. [journal/measurements/scaling-limits.md](scaling-limits.md) estimates where the design stops.
