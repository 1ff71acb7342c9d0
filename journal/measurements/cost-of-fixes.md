# What the bug fixes cost

`grantd bench --workload polaris --duration 240s` ran at 3M grants on 32 AMD EPYC cores, three times for each commit, alternately. No run had a violation, a failed check or a failed write.

| Commit | Steal | Check p99, ms | p99.9, ms | Revoke p99, ms | CPU per check, µs | Loading, s |
|---|---|---|---|---|---|---|
| cc7d7f3 | 0.2% | 0.75 | 4.7 | 116 | 88 | 78 |
| 01c408a | 0.1% | 0.69 | 3.0 | 116 | 84 | 76 |
| cc7d7f3 | 8.1% | 4.48 | 20.5 | 139 | 91 | 80 |
| 01c408a | 7.2% | 3.10 | 10.2 | 125 | 91 | 76 |
| cc7d7f3 | 6.5% | 2.40 | 10.1 | 127 | 91 | 85 |
| 01c408a | 1.9% | 0.99 | 5.3 | 118 | 91 | 93 |
| cc7d7f3 | 3.8% | 1.20 | 5.6 | 119 | 94 | 113 |
| 7d7d31d | 0.2% | 0.72 | 5.2 | 117 | 87 | 78 |
| cc7d7f3 | 4.9% | 2.11 | 14.3 | 123 | 93 | 85 |
| 7d7d31d | 9.7% | 2.62 | 12.7 | 127 | 96 | 78 |
| cc7d7f3 | 0.5% | 0.75 | 3.3 | 116 | 89 | 70 |
| 7d7d31d | 0.7% | 0.79 | 3.9 | 117 | 93 | 78 |
| cc7d7f3 | 0.1% | 0.75 | 3.8 | 115 | 88 | 82 |
| 9fba0b1 | 0.2% | 0.70 | 3.2 | 115 | 84 | 74 |
| cc7d7f3 | 0.5% | 0.72 | 2.9 | 115 | 84 | 78 |
| 9fba0b1 | 0.4% | 1.02 | 6.3 | 117 | 86 | 82 |
| cc7d7f3 | 0.2% | 0.69 | 3.0 | 115 | 83 | 71 |
| 9fba0b1 | 0.3% | 0.73 | 2.9 | 116 | 86 | 80 |

The latencies mostly follow the steal, and show neither a cost nor a gain. These runs have no expiry storm, and do not cover `may-freeze` without `independent_callers`. 01c408a and 7d7d31d precede sync leases.

The last six runs had little steal, and all used the generator of 9fba0b1. In this table, that commit's medians lie within the range of cc7d7f3, except that its revoke p99 is 1 ms higher.
Its second run has a worse tail, which the steal does not explain: the worst second's p99 was 8.1 ms, against 1.5 to 2.1 in the other five. Three runs cannot tell whether the fixes caused that.

## Machines that can freeze

The same load with `--may-freeze`, which declares `independent_callers` where that exists, on machines without a VMClock device. Each row has three runs, with no violation and no failed write.

| Commit | Checks | Steal | Failed checks | Check p99, ms | Revoke p99, ms | Grant p99, ms | CPU per check, µs |
|---|---|---|---|---|---|---|---|
| cc7d7f3 | Under a lease | 0.1–0.8% | 0 | 0.73–0.86 | 116–121 | 116–118 | 90–100 |
| 26a2c9d | Under a lease, with sync leases | 0.5–9.9% | 0 | 0.84–2.3 | 150–160 | 184–193 | 101–109 |
| edd4f1d | A quorum round each | 0.8–1.7% | 99.4–99.5% | Failed | 223 | 266 | 245 |

The first and last rows alternated for 120 s each, and the middle one ran for 240 s on another machine. Sync leases thus cost a revoke about 35 ms.
The last row follows the fix of the [image within its read lease](../bugs/image-within-its-read-lease.md). Its replicas were saturated, and most of the failures were late answers.
By reading, a `may-freeze` node without `independent_callers` takes the same path, with or without the device.
