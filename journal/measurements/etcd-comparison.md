# Comparing with etcd

## Problem

grantd's local checks are worth their complexity only if they clearly beat the conventional linearizable read, Raft's ReadIndex, on the same network. etcd is the reference implementation of that path. A comparison is worthless if etcd gets a worse network, a worse schema or careless settings, so each doubt was resolved in its favor.

## The same delay between etcd members

Every etcd member must use the same URL for a given peer, because the URLs are part of the replicated membership. The delay, however, depends on the pair.

| Option | Outcome |
|---|---|
| `tc netem` | Needs privileges, and grantd would have to be measured the same way. |
| One proxy in front of each member | One delay per destination cannot express 30, 42 and 75 ms. |
| Several advertised URLs per member | etcd's URL picker moves on after any failure, so the delay would change during a run. |
| A `unixs://` URL with a relative path, and one working directory per member | Chosen. The same URL resolves to a different listener of the delay proxy for each member. The hop to the proxy is a Unix socket, where grantd's is TCP. |

## Schema

| Option | Cost of a check |
|---|---|
| A range over the subject's grants | Unbounded: the workload's largest subject has about 190,000. Not built. |
| One transaction that reads the path and every ancestor pattern | 6 to 9 reads for the workload's paths. This is what matching grantd's semantics takes. Not built. |
| One point read of a 16-byte key, with the pattern known by convention | Chosen, as a lower bound. |

A write is one proposal. The schema has no cascade, deduplication, reclamation or per-caller authorization. Its share of denials, 19.8%, matches the workload's fifth, but the history checker does not judge it.

## Measurements

etcd 3.7.4, 20,000 keys, 4,000 checks/s, 400 writes/s and 50 connections unless stated; one run of 5 or 6 s each. The members and the load were not pinned and shared 12 cores with other work, so these runs choose settings and are not figures to publish. The generator's lateness shows how disturbed a run was.

| Setting | p50 at a / b / c (ms) | p99 at a / b / c (ms) | Peak RSS (MiB) | Lateness p99 (ms) |
|---|---|---|---|---|
| Chosen: leader b1, heartbeat 75 ms, GOGC 400, 4,096 stream workers | 109 / 58 / 127 | 168 / 94 / 180 | 241 | 3.3 |
| 5 connections | 100 / 51 / 118 | 137 / 73 / 160 | 252 | 0.9 |
| 1,000 connections | 107 / 56 / 125 | 164 / 95 / 182 | 229 | 3.4 |
| No writes | 101 / 53 / 122 | 139 / 75 / 162 | 241 | 1.5 |
| GOGC 100 | 99 / 51 / 117 | 133 / 71 / 158 | 132 | 0.9 |
| Heartbeat 100 ms, election 1 s (etcd's defaults) | 111 / 58 / 129 | 160 / 92 / 195 | 244 | 3.0 |
| No stream workers | 111 / 58 / 131 | 213 / 152 / 231 | 141 | 5.8 |
| Backend batch interval 10 ms | 143 / 82 / 164 | 266 / 166 / 274 | 240 | 7.8 |
| Leader a1 | 51 / 98 / 166 | 73 / 135 / 223 | 219 | 1.6 |
| Leader c1 | 260 / 203 / 111 | 401 / 348 / 221 | 249 | 14 |
| Serializable reads, which can be stale | 3 / 3 / 3 | 37 / 37 / 36 | 243 | 12 |

Other runs had a lateness of 11 to 350 ms and a worst-site p99 of 0.2 to 2.3 s, whatever the setting. Among them were alternating runs of the chosen settings, GOGC 100 and no stream workers, whose order followed the lateness.

- **Only the leader's site had an effect larger than the noise**: 160 ms at the worst site with the leader at b, 223 ms with it at a.
- **A read costs one to two ReadIndex rounds.** A round from c is 42 ms to the leader and back, plus 30 ms for the leader's quorum. A member runs one round at a time (`LinearizableReadLoop`), so a read first waits for the round in progress. That predicts 108 ms at the median and 144 ms at the tail; the quiet runs measured 117 and 158. No setting changes this. grantd's quorum mode asks the voters directly, and took 34 ms from site a where etcd takes 100.
- GOGC 400 and the stream workers are meant to save CPU time near saturation. At this load they showed no gain and cost about 100 MiB each. `--gc-percent 100 --stream-workers 0` is the fair setting for comparing memory. `benchmarks/run DIRECTORY tuning` repeats the comparison at full size.
- Set without a measurement: the 8 GiB quota, compaction every 5 minutes, 1,000 operations per transaction for loading, no slow-request warnings, and a separate HTTP listener so that grpc-go serves the client port directly.

## The stalls were not left by the load

The first published runs began right after the load, and most contained a stall. They were repeated on an idle machine with 1M keys, 50 connections and
30 s of rest, in steps of 10 s (`--workload curve --settle 30s`). The p99 of three runs, in milliseconds:

| Reads/s | p99 | Without the rest |
|---|---|---|
| 5,000 | 157, 159, 155 | |
| 10,000 | 176, 565, 237 | 713, 623, 168 |
| 20,000 | 925, 778, 663 | |
| 40,000 | 1,425, 974, 909 | 1,606, 1,262, 1,655 |

**Wrong guess: etcd was still busy with its load.** The stalls remain, and come with the rate. Their cause was not found, and a longer rest was not tried.
The fair figure is the stall-free 155 ms.

## The deadline hid the result

The generator counts an answer after 200 ms as failed, so the first run reported etcd's p99 as infinite where it was 211 ms. Reports now carry both: `check_p99_ms` with the deadline and `no_deadline_check_p99_ms` without.

## Killing the leader

The first version was unfair twice. It left the leadership where the election put it, so a later kill hit c1, whose clients have no other local member, and 590 checks timed out. And it did not retry writes, so 598 to 1,450 writes per run failed, although grantd's SDK retries. Now the leadership returns to b1 after each restart, and a write is retried after 1 s.

At 1,000 checks/s, with three kills per run:

| Heartbeat, election timeout | Longest run of late checks at a / b / c (ms) | Slowest revoke (ms) | Lateness p99 (ms) |
|---|---|---|---|
| 75 ms, 750 ms (chosen: etcd's guidance of one and ten round trips) | 901 / 868 / 941 | 1,196 | 0.9 |
| 100 ms, 1 s (etcd's defaults) | 1,469 / 1,513 / 1,736 | 2,425 | 10 |
| 40 ms, 400 ms | 927 / 962 / 1,061 | 1,229 | 0.8 |

No check returned an error: reads wait for the new leader. Halving the timeout did not shorten the worst of the three outages; the cause was not investigated.
