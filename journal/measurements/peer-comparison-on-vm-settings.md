# SpiceDB and OpenFGA against the settings for VMs

By the medians of CPU time, SpiceDB took 7.4 and OpenFGA 5.8 times as much as grantd for a check through nested groups. With a condition they took 4.4 and 3.3 times as much,
so **the target of a tenth of SpiceDB's caveat is missed** through JSON. The [earlier comparison](peer-comparison.md), under `continuous`, had 43 and 71. At 200 checks/s grantd uses the most CPU, because its six idle nodes and their delay proxy take a core.

## Method

The peers' versions, schemas and settings are those of the earlier comparison, with the addition of the condition `amount <= 10000`. grantd is commit a3b4879, with six voters, `may-freeze` and one confirmer, and one replica gets JSON checks over mutual TLS.
Each system has the same four cores for **all** its processes, which for grantd are six replicas, six witnesses and the delay proxy. The peers run as one instance beside PostgreSQL, without replication or TLS. All data is in memory-backed files.

A seeded driver, which is not in the repository, generates 12,800 users, 2,000 groups in 8 levels, 300,000 grants of which half go to groups, and 20,000 grants with the condition.
Checks are Zipf-distributed, and about 80% are allowed. The closed loop has 64 connections. The systems alternate three times, for 8 s after 2 s of warm-up, without writes.

**The machine was busy**, with a load average of 45 to 110. That lowers grantd's rate and thus raises its CPU time per check, which includes the idle nodes'. Its runs differ by a factor of two or more, so the ratios are rough.

## Results

| Checks | System | Checks/s | CPU per check, µs | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Nested groups, closed loop | grantd | 4,507; 13,550; 5,423 | 324; 157; 281 | 11.3; 2.9; 8.5 | 49; 22; 53 |
|  | SpiceDB | 802; 1,121; 1,067 | 2,228; 2,052; 2,074 | 71.1; 49.3; 54.8 | 218; 169; 152 |
|  | OpenFGA | 1,330; 1,421; 1,328 | 1,426; 1,684; 1,632 | 40.6; 38.4; 41.5 | 159; 141; 147 |
| A condition, closed loop | grantd | 5,736; 7,314; 21,260 | 320; 243; 123 | 8.7; 6.4; 2.4 | 49; 41; 11 |
|  | SpiceDB | 1,863; 1,889; 3,820 | 1,136; 1,074; 780 | 29.6; 25.2; 15.3 | 120; 148; 43 |
|  | OpenFGA | 2,817; 3,079; 3,844 | 819; 794; 733 | 19.3; 18.4; 14.9 | 75; 58; 46 |
| Nested groups, 200/s | grantd | 196; 205; 211 | 6,094; 5,628; 5,575 | 1.8; 6.1; 1.5 | 15; 58; 18 |
|  | SpiceDB | 205; 215; 207 | 4,029; 3,950; 3,853 | 8.1; 13.5; 6.7 | 27; 72; 37 |
|  | OpenFGA | 203; 192; 199 | 2,948; 3,253; 3,028 | 2.7; 7.3; 2.6 | 15; 43; 17 |

Every answer was compared with a direct evaluation of the data: 607,580 of grantd, 110,971 of SpiceDB and 142,476 of OpenFGA. None differed, and none failed.

Three earlier attempts with f00ca69 were dropped. One, at a load average of about 200, had 105 to 264 µs for grantd, 2,074 to 2,233 for SpiceDB and 1,529 to 2,726 for OpenFGA through groups.
In one PostgreSQL did not start, and grantd took 91 to 133 µs. One was stopped at 30% steal, after grantd had taken 570 µs and failed 13 checks.
