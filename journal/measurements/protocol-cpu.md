# The CPU of the log and the leases

## Problem

A replica that answered almost no check used a third of a core for 400 writes/s and its lease rounds. The target was half of that, and it was missed.

Unless stated, a figure is a replica's CPU time in ms per second, at 400 writes/s and 10 checks/s over at most 20,000 grants. Five replicas with four Go processors each shared an 8-core virtual machine.
A cell has one run of 8 to 20 s on each of three machines. Steal time was 0 to 32%, and moves a figure by about a tenth.

## The roofline

An entry costs a follower about 11 messages, a sync, an apply and two timers, however few writes it has. Eight of those messages are reports. At 8 ms between entries there are about 110 entries a second.
Lease rounds add 320 messages a second, Raft's heartbeats 80, and the transport's heartbeats about 280 wake-ups.

At the 27 µs of a bare TLS echo, those 1,900 events would take 51 ms/s, and the 1,140 that remain at 24 ms would take 31. Apply and the sync add 47 ms/s, and the write calls 25.
The rest is the price of waking an idle process: a follower switches threads 4,300 times a second.

| Part of a follower's profile, at 24 ms | Share |
|---|---|
| Receiving messages, with the protocol steps that they cause | 24% |
| Go's scheduler looking for work and sleeping | 21% |
| Apply | 14% |
| gRPC for the write calls | 12% |
| Sending messages | 9% |
| The log's sync | 8% |
| The transport's heartbeats | 3% |

## What was tried

| Variant | CPU | Revoke p99, ms | Kept |
|---|---|---|---|
| 8 ms between entries, with [early commits](../decisions/early-commit.md) | 474, 405, 631 | 104, 97, 147 | |
| 16 ms | 346, 320, 512 | 109, 109, 121 | |
| **24 ms**, two runs | 277, 248, 460; 267, 269, 384 | 114, 114, 135; 114, 114, 117 | Yes |
| Also no Raft heartbeat after a recent append | 234, 271, 399 | | No |
| Or half as many transport heartbeats, all at the same instant | 241, 276, 407 | | No |
| Or a message written by the goroutine that produces it | 212, 263, 396 | | No |
| Or all three | 265, 243, 369 | | No: about 5%, which is within the noise |

Early commits alone change nothing here: 408, 464 and 641 against 400, 433 and 699. They pay for the longer interval, so that a revoke is still faster than before.
A backlog that fills an entry waits only 8 ms, and so does a round for a quorum check.

The number of Go processors matters more than any of the three rejected changes. In later runs, with the checks in their own process, the replica's process took 333, 310 and 399 with four,
293, 302 and 349 with two, and 249, 286 and 279 with one. Fewer would make a lease round wait behind a compaction, so that is unchanged.

## What is left

Only fewer wake-ups can close the gap. One event loop could own the peer sockets and the node's timers, and lease rounds could travel with the reports. Neither is built.
