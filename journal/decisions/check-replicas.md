# Check replicas

## Problem

A check replica was a plain Raft learner and lease holder. The leader sent it every append and commit, it acknowledged
each, it reported every applied index to five voters, and five voters sent it their cleared index. The question was whether
27 of them burden the leader or the links between sites.

All figures are from 2-core virtual machines whose traffic passes through a user-space tunnel
([real-machines](../measurements/real-machines.md)). A packet costs there about 70 µs of the machine, so packets per second decide the latency.
Each row is one run of 12 to 20 s at 400 writes/s and 2,000 checks/s.

| Version | Machines | Leader: kB/s to other sites | Leader: packets/s | Other voters: packets/s | Revoke p99, worst site |
|---|---|---|---|---|---|
| Plain learners | 5 | 896 | 7,500 | 4,400 | 152 ms |
| Plain learners | 32 | 4,151 | 22,000 | 10,700-11,300 | 270 ms |
| 1. Relayed appends, one acknowledgement per round, spaced progress | 32 | 1,439 | 14,900 | 11,200-12,700 | 258 ms |
| 2. Also relayed progress and released index, fewer idle heartbeats | 32 | 1,434 | 11,400 | 6,100; a relay 9,700-9,900 | 240 ms (184 and 195 at the other sites) |

The leader's process used 50 to 54% of a core in every row, and its machine was at its limit, so CPU time says nothing here.
The changes within a step were not measured separately.

## Options

**A feed of committed entries from a voter, outside Raft.** The leader would not know of check replicas at all. It needs a
second replication protocol with its own flow control, its own catch-up, and a way to learn the leader for writes. Not built.

**Multicast below Raft (chosen).** The leader's Raft still produces one append per learner. Equal ones are merged into one
`RelayRequest` to a voter in the learners' site. To Raft this is a network that delays and loses, so no safety argument
changes, and Raft's own probing repairs whatever a dead relay lost. The same holds for the deferred acknowledgements.

**Who picks the relay.** If the leader picks, a relay that hears the leader but cannot reach its replicas starves them while
every heartbeat succeeds. So the replica names a voter that answered its round within 100 ms, and the leader uses it only if
that voter answered the leader too. 100 ms leaves time to resend before the 300 ms of lag at which a whole site's replicas
would lose their leases together. The simulator crashes and cuts the relay and requires that no check takes a quorum round.

## Wrong guess

Step 1 cut the leader's bytes to a third and the revoke latency hardly at all. The appends were not the load. Most packets at
a voter were transport heartbeats on four connections per pair, progress messages in both directions, and their TCP
acknowledgements. Step 2 removed those.

## A congestion collapse

In one run 38 clients loaded grants into 32 saturated machines at once, and each made about 300 writes/s or less for minutes.
The queues to the leader were full at 65 MiB, and it spent a third of its CPU decoding proposals. Two things fed this. An origin
sent a batch again after 750 ms, although batches wait longer than that in a bulk load. And the followers' Raft acknowledgements
shared a queue with those batches. Now responses and small revokes use the control channel, and batches are resent after 3 s.
The same load then finished in 14 to 21 s, three times out of three. An earlier run without the change had finished too, so this is
weak evidence.

One amplifier remains. An overloaded relay misses its 100 ms, and the leader then sends to every replica directly: 29 MB/s
were measured during the collapse.

## Revoke latency at 32 machines

With every machine answering 150,000 checks/s, revoke p99 at 32 was first 2.2 times that at 5. The longer interval between entries and the
direct stream left 1.6: 178 to 190 ms at 5, and 248 to 332 ms at 32. The median rose from 143 to about 195 ms.

The check replicas' machines were half idle. The voters' had 13 to 47% of one core left and lost another 20 to 30% to steal, with twice the segments per second.
A revoke crosses a voter about seven times. A relay's CPU profile was flat: 32% check streams, 30% peer connections, 8% apply.

Each figure is one run of 25 s, at the worst site, in ms. Most were run in alternation.

| Variant | Revoke p99 | Median |
|---|---|---|
| Unchanged | 328, 332, 319, 287, 311, 248 | 190-209 |
| A. Hold relayed entries until the next commit, and merge them into one message | 418 | 223 |
| A, at most every 12 ms, without the released index for check replicas | 303 | 227 |
| A, with a site's replicas spread over both voters and a relay timeout of 200 ms | 365 | 213 |
| B. A at most every 11 ms, and no progress timer at the check replicas (commit 9cef7f7) | 324, 324, 238, 369, 270 | 190-215 |
| B, with rounds to voters other than the relay every 100 ms and transport heartbeats every 250 ms | 299 | 197 |
| The same, and C | 256 | 178 |
| C. One goroutine decides checks at a time, which leaves a core to the protocol | 270, 262 | 190-199 |
| B and C | 236, 274; 352, 319 with C at the voters only | 188-197 |
| A, with half the checks at the voters | 258 | 186 |
| Unchanged, with 4-core voters | 258, 213 (162 at 5 machines) | 170 |

I expected the relay's fan-out to be the load. B halves the appends that it forwards (533 messages for 249 entries before, at most 249 after, in the
simulator), but that was under 10% of its segments: the voter that relayed nothing was nearly as busy, with lease rounds, heartbeats and
checks. C looked like a gain in its first four runs and not in its last two, and it would cost a voter up to half its check capacity. The spread
between equal runs is larger than any effect, so I kept none. The p99 is the worst delay among 32 shared machines, as
[scaling-limits](../measurements/scaling-limits.md) predicts. Larger voters are the one change that lowered the median.

## Throughput

At 500,000 checks/s offered to each machine, the voters saturate at 410,000 to 490,000. Most check replicas answer everything with a quarter
of their CPU idle, so their limit is not measured. One load machine in four or five fell seconds behind its schedule, and its late checks count as failed at every size.

At 5 machines that was one of five, which flatters the ratio: 32 machines answered 112% of linear, or 90% against the mean of the four others.
A run with 550,000 offered gave 13.4M checks/s, a revoke p99 of 352 ms and a stall of 1.0 s. The published one, with 500,000, gave 13.1M, 520 ms and 1.9 s.
[first-release-scaling.md](../measurements/first-release-scaling.md#check-replicas) has the figures.

The first runs at 32 were void: loading took longer than the lead time, so the pause fell into the healthy period.
