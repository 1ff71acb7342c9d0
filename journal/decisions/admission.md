# Admission by cost

## Problem

The first release bounded counts: calls per method, checks waiting for a processor, writes, reads and watchers, each with its own limiter. No count
bounds bytes or time. One caller without a role could hold gigabytes with stalled uploads, occupy both cores with queries, or stop all grants with a
batch of refused revocations. The last table has the measurements.

## Method

`grantd bench --workload noisy` runs the ordinary load while a second caller, in its own process and without backoff, runs each scenario against c1.
That replica is alone at its site, so its clients cannot avoid it. Two set-ups were used, both AMD EPYC VMs:

| Set-up | Cores | Load |
|---|---|---|
| Large | 32; two for each replica | 40,000 checks/s and 400 writes/s, 100,000 grants, 4 s |
| Small | 8; two for c1, three shared by the other four replicas and the delay proxy, three for both generators | c1's 8,000 checks/s and 400 writes/s, 10,000 grants, 8 s, a new cluster for each run |

The ordinary load alone takes 0.8 to 1.2 of c1's cores. The small set-up overstates what a flood of writes does, because the replicas that must
also apply it are short of processors. RSS growth counts from a process that has just started: 57 MiB of it appear without any noisy caller, and up
to 192 MiB are the collector's headroom.

## Design

One controller has an account for each active subject. All work is a request, which reserves memory and computes in steps.

| Question | Chosen | Rejected, by reasoning unless it has a number |
|---|---|---|
| What does a request cost? | The measured time of its steps | Estimates from item counts: a check cost 0.3 µs or 5 µs by the shape of the data. Only work outside steps, in TLS and the kernel, is still estimated. |
| How are classes ordered? | Weights, and fair queueing between callers inside each class | Strict priorities let one caller's checks stop all grants. One flat queue lets 1,000 handshakes from 1,000 hosts precede a check. |
| What about work that cannot be sliced? | Long steps on threads of their own, which the kernel preempts | Yield points in Pebble's iterators, protojson and every future query |
| What if a large request finds no memory? | It waits, and its bytes stay with the sender | A refusal makes a client without backoff send it again. HTTP/2 JSON is refused, because its streams share one window. |
| How does gRPC learn a size before it buffers? | The handler reads the five-byte prefix from the transport stream, and the stream window is 64 KiB | `RecvMsg` buffers up to 32 MiB first. The methods used are exported by an internal type, so every gRPC test fails if they change. |

## What each step gained

**Fair queueing and the memory budget** (large set-up, one run). Apart from `reconnect`, no write and 19 checks
failed, but the p99 was 13 ms beside batches of checks, 15 ms beside unary calls, 34 ms beside invalid JSON and 93 ms beside 20 MB batches, against 1.5 ms idle.

- **Wrong guess: a fair scheduler should keep the processors busy.** A check spends a few microseconds in its step and about 100 µs outside it. The
  scheduler gave the rest to the noisy caller, and the others' system calls then queued in the kernel. The dominant caller is now throttled by the
  request rate of the others. Beside batches, unary calls and invalid JSON the p99 became 3.5, 6.7 and 7.0 ms (one run). The noisy caller
  had also moved to its own process, so the gain of the throttle alone is not established. Its price: a legitimate dominant caller gets a quarter of a busy replica.
  It was [later removed](unary-grpc.md#admission).
- **Large gRPC messages** were held twice, in a pooled buffer that was cleared without a preemption point. With one copy in an uncleared pool, and the throttle, 93 ms became 4.9 ms.
- **Slices shared one arrival round**, so later slices were counted as quorum reads and 35% of checks seemed to have lost their lease. Each slice now starts afresh.
- **The first `reconnect` measured the generator**, which ran 299 ms late. The noisy caller moved to its own process.
- **Watchers that start together** each read the store, fell behind the feed's 16 pages while they waited, and read it again: up to 125,000 refusals in
  8 s. With 10 s of pages there were none. One caller's watchers wake in sequence.
- **Handshakes.** The kernel's backlog is first in, first out, so after a burst it delivers clients that have already timed out. The listener now
  accepts them all, starts the newest, and polls for a disconnection before it computes.
- **Wrong guess: an occasional yield is free.** A step yielded, with its processor, after every 200 µs of steps. Beside a storm of writes the checks behind
  it queued for up to 300 ms. It now yields only under load. The figures of this entry predate that change.
- **Invalid JSON.** The search for the faulty field skips the items that protojson had already decoded. Not measured alone.
- **The sequencer** had one window for both queues, which refused revocations filled. Each queue now has its own, a caller with little in progress always
  passes, and batches are paced while anyone else writes.

Two experiments were not kept. Check p99 in ms, one run each:

| Variant | prefixes | explain | query-audit | unary-checks | invalid-json | refused-revokes | large-batches | stalled-watches |
|---|---|---|---|---|---|---|---|---|
| Unchanged | 10.2 | 29.7 | 16.6 | 11.3 | 14.3 | 6.0 | 4.5 | 76.8 |
| A kernel time slice of 300 µs | 5.6 | 20.7 | 11.3 | 20.2 | 17.7 | 3.1 | 3.5 | 51.7 |
| Almost no collections (`GOGC=10000`) | 7.3 | 22.8 | 9.0 | 13.4 | 6.5 | 4.3 | 4.4 | 19.7 |

Both tend to help, by less than the spread between runs. In an execution trace of 3 s beside `prefixes`, 24,000 checks waited 0.3 s in all at the controller.
The remaining tail is not there. Each collection marks for 20 to 90 ms, and a flood causes one every second or two.

## Result

Small set-up. The first release ran once, and the new code three times, on three VMs whose idle p99 was 0.8, 2.8 and 10 ms (1.1 to 6.3 for the last four rows).

| Scenario | aa159ba: failed checks, of 64,000 | Failed writes | RSS +MiB | Now: failed checks | Check p99, ms | Worst grant p99, ms | RSS +MiB |
|---|---|---|---|---|---|---|---|
| prefixes | 10,964 | 0 | 446 | 0 | 4.4, 5.2, 11 | 159 | 143-173 |
| explain | 9,349 | 0 | 201 | 0 | 5.2, 4.8, 7.7 | 147 | 141-162 |
| query-audit | 14,550 | 0 | 214 | 0 | 3.2, 4.0, 6.3 | 145 | 143-173 |
| unary-checks | 9 | 0 | 174 | 0 | 6.0, 9.5, 9.1 | 143 | 146-178 |
| invalid-json | 6,645 | 963 | 424 | 0 | 6.4, 10, 8.3 | 145 | 269-349 |
| refused-revokes | 1 | 2,688 | 312 | 0 | 3.3, 4.5, 11 | 221 | 165-206 |
| stalled-uploads | 6,797 | 0 | 2,268 | 0 | 2.7, 4.5, 6.5 | 141 | 123-136 |
| large-batches | 0 | 0 | 1,417 | 0 | 2.0, 4.2, 5.2 | 137 | 218-261 |
| stalled-watches | 376 | 0 | 173 | 0 | 16, 12, 18 | 172 | 198-203 |
| reconnect | 9,765 | 0 | 323 | 0, 0, 19 | 67, 110, 147 | 245 | 314-349 |
| windows | Not run | | | 0 | 5.6, 43, 9.3 | 184 | 126-137 |
| windows-setup | Not run | | | 0, 11, 0 | 43, 98, 59 | 811 | 378-394 |
| large-grants | Not run | | | 0, 7, 0 | 94, 122, 27 | 630 | 402-442 |

No write failed now, and at least 99.98% of checks used a lease. The term rose once in each of three runs on one VM. A new cluster moves its leader
to the best site at about that time, but the cause was not confirmed. All 5,000 reconnecting clients had an answer after 12 to 16 s, against 7 s before.

These runs preceded the last change, which halved the pace of bulk writes. On the large set-up, `reconnect` took 8.9 s, failed no check and had a p99 of 19 ms.

The targets were no failure, a p99 of 5 ms or twice the idle value, and 256 MiB. Thousands of goroutines and floods of expensive writes miss them clearly.

**The fast path** (`BenchmarkStreamMessage`, three alternating runs): a message of one check takes 1.15 to 1.18 µs against 0.80 to 0.84 before,
one of 16 takes 6.1 to 6.2 against 5.5, and one of 256 takes 84 to 86 against 91 to 94. The path gained four locks and three clock
readings. Its 0.35 µs compare with about 100 µs for the whole message.

## Three times the capacity

Large set-up with `--workload overload --replica-cores 1 --duration 500ms`. Each figure is one run: the checks answered within 200 ms, as a share of the capacity.

| Order in which a congested caller's connections are read | Unary gRPC | JSON, 1,000 connections | Batches | SDK |
|---|---|---|---|---|
| Arrival ([before](overload.md)) | 6-7% | 6-7% | 26-63% | 80-89% |
| The newest waiter first | 43% | 26% | 38% | 76% |
| **The oldest connection first** | 32%, 59% | 105% | 30% | 34% |
| All answers in that row, timely or late | 118%, 103% | 140% | 85% | 89% |
| The generator's p99 lateness in that row, ms | 1,376, 227 | 0.6 | 20 | 274 |
| Last failure after the peak, s | Over 2.5, 1.9 | Over 2.5 | 1.0 | 0.2 |

A refusal costs as much as an answer, so the only free way to shed is not to read. Newest-first is unstable: a stale connection queues again
at once and displaces a current one. A fixed order is stable. JSON also stopped refusing after 750 ms, which had been half of its responses.

The target of 80% and a recovery within a second is not met on any interface as a whole. No run lost a lease or a call of the second caller. For gRPC and the SDK one
generator process could not offer the rate, and its lateness alone exceeded the deadline, so those figures are lower bounds.

### Which of those were regressions

Both releases ran on idle 32-core AMD EPYC VMs with `--grants 30000 --replica-cores 1 --duration 500ms`, and 25 cores for the generator unless
stated. The capacity was searched once and then fixed, so that all variants got the same rate. aa159ba's replicas ran under the new generator
(`--executable`). Each row is one run; rates are in thousands of checks/s.

| Interface, offered rate | Variant | Answered | Within 200 ms | Last failure after the peak, ms | Generator's p99 lateness, ms |
|---|---|---|---|---|---|
| SDK, 1,578 | aa159ba with its own SDK and generator | 724 | 668 | 140 | 119 |
| | aa159ba | 455 | 392 | 173 | 143 |
| | **Now** | 624 | 603 | 79 | 131 |
| | **Now**, generator's heap limited to 1 GB | 659 | 563 | 8 | 164 |
| | **Now** | 657 | 52 | 1,465 | 1,278 |
| | No throttle of the dominant caller | 591 | 474 | 9 | 180 |
| Batches, 841, heap limited | aa159ba | 621 | 621 | 0 | 5 |
| | Decoded in a long step | 507 | 209 | 351 | 10 |
| | **Decoded in a short step** | 570 | 505 | 188 | 11 |
| | The same, with the oldest request's steps first | 587 | 482 | 210 | 15 |
| Batches, 1,500 | aa159ba | 449 | 449 | 0 | 4 |
| | Decoded in a long step | 523 | 349 | 1,109 | 24 |
| | **Decoded in a short step** | 612 | 416 | 775 | 291 |
| Unary gRPC, 99 | aa159ba, 9 generator cores | 38 | 2.8 | 2,372 | 541 |
| | **Now**, 9 generator cores | 22 | 13 | Over 2,500 | 770 |
| | **Now** | 35 | 18 | 2,032 | 180 |
| | **Now**, heap limited to 2 GB | 37 | 24 | 1,962 | 124 |
| | No throttle of the dominant caller | 34 | 20 | 2,377 | 182 |
| JSON over 64 connections, 57, 9 generator cores | aa159ba | 12 | 1.4 | Over 2,500 | 0.5 |
| | **Now** | 19 | 2.8 | Over 2,500 | 0.6 |

The search for batches ran with 9 generator cores and found 280,000/s, half of their throughput, so the second series assumes 500,000/s.

- **Batches had regressed.** A batch of 1,000 exceeds 64 KiB, so it was decoded in a long step. Any check throttles those to a quarter of the
  processors, so the caller throttled itself. Checks up to 192 KiB now take a short step. `prefixes` and `invalid-json` still failed no call
  of the other callers (p99 4.2 and 6.7 ms). aa159ba remains better: it refused the excess within 80 ms, where it now stays unread for up to 3 s.
- **No regression of the SDK's throttle is established.** It kept 107% and 115% of the capacity. In the third run it kept 10%: the replica
  answered as many, but the generator was 1.3 s late. The SDK runs in that process, and allocates for each refusal, so it may share the blame.
- **Unary gRPC and JSON improved, and miss the target**, with 39 to 73% and 15%. The generator's calls time out after 3 s, so the replica
  must still answer the backlog after the peak. JSON's 105% needed 1,000 connections. With four for each client, the queue is in the
  client's connection pool, and the replica sees only its oldest requests.
- **Wrong guesses.** Neither finishing the oldest request first nor removing the throttle gained more than the spread. The generator's uncollected heap
  is not the cause of its usual lateness.

**Stream saturation is lower.** With two cores for each replica and steps of 500 ms, the highest rate with a p99 under 10 ms was 812,000/s
against aa159ba's 1,250,000 (one search each, the same generator). At 1,000,000/s the p99 was 11.0 and 11.5 ms against 8.2, so no queue grew
there: the tail crosses the limit earlier. The cause is not known. Slices, which interleave messages and yield between them, are the first suspect.

## A bulk load beside the checks

Small set-up with five cores for the other replicas, while an admin loads 3M grants.

| Window and pace of batches while others write | Length, s | Late checks | Check p99, ms | Grant p99, ms |
|---|---|---|---|---|
| 2,000 and 20,000/s, which loaded 11,000/s | 270 | 12, 37, 149 | 52, 64, 39 | 532, 512, 647 |
| The same | 110 | 15, 1,109 | 88, 88 | 422, 455 |
| **1,000 and 10,000/s** | 110 | 0, 0, 0 | 56, 27, 46 | 299, 233, 266 |
| 500 and 10,000/s | 110 | 0, 0 | 11, 8 | 176, 166 |

The chosen row loads about 6,800 grants/s, so 3M take over seven minutes. Its checks were recorded only for the first 110 s.
The smallest window has the best latency, but a full queue of batches would then outlast the timeout of their writes. A load without other writers is not paced,
even if replicas are answering checks: the leader does not know their load.
