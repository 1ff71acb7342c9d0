# Check replicas

## Problem

A check replica was a plain Raft learner and lease holder. The leader sent it every append and commit, it acknowledged
each, it reported every applied index to five voters, and five voters sent it their cleared index. The question was whether
27 of them burden the leader or the links between sites.

All figures are from 2-core virtual machines whose traffic passes through a user-space tunnel
([real-machines](real-machines.md)). A packet costs there about 70 µs of the machine, so packets per second decide the latency.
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

## Result

[docs/scaling.md](../docs/scaling.md#check-replicas) has the figures. Throughput followed the offered load to 32 machines.
Revoke p99 stayed within 1.25 times up to 16, and missed that at 32 (2.2 times) while the 2-core voters also answered 150,000
checks/s each. With the check load taken off the voters it was 1.07 times.

The first runs at 32 were void: loading took longer than the lead time, so the pause fell into the healthy period.
