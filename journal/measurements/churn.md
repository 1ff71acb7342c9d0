# Hours of churn

## Problem

Grants, outcomes, listings and audit records are created 400 times a second and must leave at the same rate. The shortest-lived of
them stay for over an hour, so a leak or a growing cost does not show in a load test of 20 minutes. RSS must stay flat and below 1.5 GiB.

## Method

    go test ./internal/storage -run '^$' -bench Churn -benchtime 36x -timeout 0

`BenchmarkChurn` drives the log store, the state machine and Pebble in simulated time, with a replica's garbage collector settings and
without peers, checks or syncs. It first loads the 3M grants that are live in the steady state, each with a uniformly drawn
remainder of its lifetime. Then it applies 50 entries of 8 writes for each simulated second: 78% grants (70% of 15 minutes, 20% of an
hour, 9.4% of 12 hours, 0.6% of 7 days), 8% delegations, 9% revokes, 5% retries, and a revoke of a subject every 5 s. At three hours,
201,000 more grants arrive in one minute, and all expire in one minute 15 minutes later.

It prints a row for each 10 simulated minutes. The run below lasted 520 of those minutes, with `CGO_ENABLED=0` and `GOMAXPROCS=4`, on 12
shared cores of a 32-core AMD EPYC VM at a load average of 45 to 170. It used the code of c0330ce.

## Results

Each cell is the range of that hour's rows.

| Hour | Retained grants, M | RSS, MiB | Disk, MiB | CPU s per 10 minutes | Apply p50, µs | Apply p99, ms | Apply max, ms |
|---|---|---|---|---|---|---|---|
| 1 | 3.21-4.23 | 857-950 | 716-889 | 12-17 | 115-127 | 0.4-1.1 | 34 |
| 2 | 4.24-4.26 | 972-1,009 | 810-870 | 13-20 | 114-127 | 1.3-4.7 | 29 |
| 3 | 4.27-4.28 | 952-996 | 819-888 | 12-23 | 102-135 | 1.2-6.3 | 47 |
| 4 | 4.48 | 985-1,021 | 813-913 | 12-26 | 94-118 | 1.1-10.7 | 47 |
| 5 | 4.28-4.48 | 972-1,034 | 815-883 | 10-20 | 100-112 | 0.5-1.6 | 17 |
| 6 | 4.28 | 1,008-1,036 | 813-875 | 14-22 | 110-116 | 0.4-1.4 | 16 |
| 7 | 4.28-4.29 | 989-1,019 | 836-885 | 11-21 | 99-122 | 0.4-13.4 | 116 |
| 8 | 4.29 | 968-1,011 | 825-909 | 11-27 | 117-154 | 2.1-7.3 | 56 |
| 9 | 4.29 | 967-1,020 | 832-911 | 12-22 | 120-139 | 1.8-4.2 | 21 |

- The first hour fills the retry window. From then on RSS stays within 952-1,036 MiB and the disk within 810-913 MiB, without a trend.
- The storm adds its 201,000 grants in hour 4, and they are gone 80 minutes later. Their expiry does no work, and their reclamation does not stand out in any column.
- The audit log is at its limit of 256 MiB throughout, since the load alone exceeds it. Compressed, it was 107 and 113 MiB at 190 and 350 minutes
  (in the two runs described below, after their compactions). The limit by age, 90 days, is not reached.
- Apply's median is flat. Its p99 follows the machine's load and not the simulated time: it was 0.4 ms in minutes 40 and 390, and 13 ms in minute 420.
  The tail on a quiet machine was not measured. No check waits for an apply unless its own answer is changing.
- Storage and state take 2 to 5% of one core, including compactions and the benchmark's own generator.

Nothing in the product needed a fix. RSS here excludes the server's connections. [restart.md](../decisions/restart.md) has the peak during an image transfer, which is higher.

## A leak that was not one

The first two runs did not wait for Pebble. The disk grew from 900 MiB after one hour to 2,150 after seven, with no sign of a plateau. I
suspected that range deletes of audit records never reached the last level. At 350 minutes the state store had 1,666 MiB of tables, and
739 of them were audit records, of which 113 were live.

But simulated time ran about 50 times faster than real time, and the store has one compaction thread. Left alone, it brought the
same directory to 649 MiB in 23 s. A real replica has 10 minutes for each 10 minutes of writes, so the benchmark now waits after each
period until the process is idle, and reports the CPU time instead. It does show that at about 20,000 writes a second
on a busy machine, deleted data stays on the disk until the rate drops.
