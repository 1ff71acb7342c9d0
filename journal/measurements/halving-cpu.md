# Trying to halve the CPU per check

## Problem

With the [event loops](../decisions/event-loops.md) and the [longer interval between entries](protocol-cpu.md), `polaris` cost a replica 95 µs a check, writes included.
The target is half of the first release's 125. The no-op server, which has no log and decides nothing, takes 51. **The target is still missed.**

## Where the time goes

This is a profile of 148 s at 3M grants, 8,000 checks/s over 1,000 connections and 400 writes/s, with 8% of steal. It has the shared thread and the rarer heartbeats described below.

| The check process | µs per check |
|---|---|
| `sendto`. On loopback, 19 of them are the client's TCP input, and 10 of those the interrupt that wakes its virtual CPU. | 25 |
| `epoll_pwait`, `recvfrom`, and entering the kernel | 12 |
| TLS | 7 |
| The view, the clocks and the caller's rights | 5 |
| The decision | 3 |
| The loop, framing, codec, metrics and Go's preemption signals | 11 |

| A follower without clients, divided by the same 8,000 checks/s | µs per check |
|---|---|
| Peer messages and the protocol steps that they cause | 12 |
| Go's scheduler | 7 |
| Apply and the log | 9 |
| Compactions, checkpoints and sealing | 6 |
| The rest | 2 |

A unary write costs the replica that receives it another 270 µs, which is 3 µs a check when the writes are spread.

No function is expensive. A check arrives every 125 µs at a core that has just idled, so everything runs with cold caches: the decision takes 3 µs, and 0.8 in a loop.
The first access to each of a connection's structures takes 0.5 to 1 µs. Without any user code at all, the kernel's 37 µs and the follower's 36 would exceed the target on this machine.

## Method

Steal moved a run's figure by more than any change did. So a1 ran the old code and a2 the variant, at the same time, at 8,000 checks/s each over 30,000 grants.
With equal code they differed by 0.5% in the check process and 2% in the replica. A pair is one run of 7 s, at 1 to 23% of steal. Where one variant touched only the
check process and another only the replica, they shared a run. Each replica also received 200 writes/s.

## What was tried

| Variant | Check process, µs per check: old, new | Replica, ms/s: old, new | Kept |
|---|---|---|---|
| All connections on one loop | 61.5, 51.8 | | No: half the capacity |
| The same, sleeping 100 µs before each poll | 70.7, 58.3 | | No: it halved the thread switches again, and saved nothing more |
| The loops share a thread below 70% of utilization (82e50d1) | 57.4, 50.9; 60.1, 54.9 | | No; see below |
| The Go heap on huge pages, by `MADV_COLLAPSE` | 54.5, 51.8 | 227, 212 | No: a collapse blocks accesses to its pages, and a kernel with `transparent_hugepage=always` needs no code |
| The executable on huge pages | 68.6, 67.7 | | No: the kernel mapped none |
| The producer writes small peer messages itself (a623a34) | | 307, 303; 254, 247; 265, 255 | No: 1 µs a check for a second write path |
| Permanent goroutines for apply and append, whose stacks need not grow | | 261, 264; 289, 285 | No |
| One Go processor for the replica's goroutines | | 303, 227 | No: a lease round would wait for a compaction's 10 ms |

Two changes were kept. **The SDK sent a heartbeat after 250 ms without a message,** which only a replica under `may-freeze` needs. At eight checks a second that adds 16% to the messages.
Other replicas now get one after 500 ms, which adds 2%. A service that checks once a second sends half as many messages in all. The price is that a sparse stream less often has
the recent caller timestamp that narrows the decision interval during a network stall. **The check process also authenticated each message against an empty policy,** only to compare
two times. That was 1.5 µs of the profile.

### The shared thread

The first loop polled the epoll descriptors of the others, and gave a loop its own thread back within a millisecond of overload. No connection moved, so a change took one system call.
Its first limits, 60% over 100 ms, let every stall of the host separate the loops for long, and gained 1% at 23% of steal.

Latency needs separate runs. Three 8-core machines each alternated the three variants four times for 12 s, with the replica on two cores. These are the runs with under 6% of steal, on the two machines that had several:

| Variant | Runs | CPU per check, µs, on each machine | p50, ms | p99, ms |
|---|---|---|---|---|
| Before | 5 | 77, 84; 74, 76, 78 | 0.17 to 0.20 | 1.09 to 1.39 |
| **Rarer heartbeats** | 5 | 73, 77; 69, 72, 74 | 0.17 to 0.20 | 0.86 to 1.42 |
| Also the shared thread | 3 | 76; 64, 65 | 0.16 to 0.20 | 1.02 to 1.74 |

On a 32-core machine the shared thread had the higher p99 in all four pairs: 5.3, 3.5, 5.1 and 1.09 ms against 3.3, 2.9, 3.8 and 0.58. It also had 1 to 3 points more steal in each, so that
is no proof. But one thread at 40% of utilization must queue more than two at 22%, the p99 matters more than the CPU, and the target is missed either way. So it was removed, without a comparison at full size.

## Wrong guesses

- I expected that fewer wake-ups could halve the cost. Going from 0.75 to 0.26 thread switches a check saved less than a fifth, because the packet costs more than the wake-up.
- I expected that the replica's hand-offs between goroutines were a quarter of its time, since one processor saves that much. Removing a fifth of its switches saved 3%.

## What would reach it

Only fewer packets would. Checks that share a message cost 1 to 2 µs each, and an [agent that answers locally](../decisions/subleases.md) sends the replica none.
