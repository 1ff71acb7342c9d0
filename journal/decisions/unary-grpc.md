# Unary gRPC on the event loops

## Problem

Envoy speaks only gRPC. In grpc-go a unary check took three goroutines, 56 allocations and 4.3 KB, and its p99 was 3.2 times the no-op server's.
A heap that grew with the rate of those calls had [hidden part of that](../measurements/cpu-per-check.md#unary-grpc). An agent paid the same for each check.

## Options

| Option | Result |
|---|---|
| A whole HTTP/2 server on the loops | Not built. Streams, large messages and the limits on anonymous calls would exist twice. |
| A permanent front that passes other streams to grpc-go | Not built. Both would share one send window, and every watch and backup would be copied through a loop. |
| **Serve small calls, and hand the connection over at anything else** | Built. The loop needs no error handling of its own, because it leaves a frame that it does not like unread. |
| Keep writes on the loop too | Not built. A hand-over repeats the unanswered calls, which a write does not tolerate. |

The loop decides only a valid check of a caller that is already verified. An invalid check, a token whose key must be fetched, a small batch, a status
call and a health check run grpc-go's own handler on a goroutine, so they have one implementation and leave the connection where it is.

A hand-over gives grpc-go a synthetic preface, and hides its four answers from the client:

- **Unanswered calls are canceled and replayed.** Waiting for them would hold a revoke behind a check that waits for a quorum.
- **The HPACK table** is read out by decoding each index. It is replayed in a block with an invalid name, which updates the table and opens no stream.
  The loop's responses use no dynamic table, so the other direction needs nothing.
- **The send window** can be below the initial 65,535 bytes, and no frame lowers it. grpc-go adds increments modulo 2^32, so large ones do. That is
  not documented, and `TestHandOverKeepsSendWindow` fails without it. The alternative is to parse both directions for the rest of the connection.

There are three known differences. The loop answers only after the request's `END_STREAM`, as gRPC's protocol expects of a client. At a call's deadline it
sends the backend's error instead of `RST_STREAM`. It also records a failed check in the decision log, as a stream does.

## Measurements

All runs used a 32-core AMD EPYC VM on which other jobs ran. The `grantd bench` runs had 16 cores to themselves, and the options
`--site c --check-rate 8000 --connections 1000 --duration 10s`. Each row is one run, with every answer verified, so the latencies are only indications.

| Replica, `--interface grpc --grants 50000` | CPU per check, µs | p50, ms | p99 | Peak RSS, MiB | Steal |
|---|---|---|---|---|---|
| eba8a79 | 145 | 0.44 | 1.95 | 552 | 1.1% |
| On the loops, without the heap's growth | 85 | 0.34 | 1.07 | 353 | 0.2% |

Those figures include 400 writes/s, and the other changes since eba8a79. `BenchmarkUnaryCheck` isolates the path, with one build and a client that sends
raw frames: 4 allocations and 127 bytes on a loop, against 52 and 3,745 after a hand-over. A `grpc-timeout` header adds its string.

Envoy sends every header of the proxied request. With 15 of them, `BenchmarkEnvoyCodec` took 144 allocations, 6.2 KB and 24 µs with `proto.Unmarshal`.
Validating the encoding in place and reading only the needed fields takes 23 allocations, 0.8 KB and 11 µs, on the same busy cores.
Forward-auth also moved to the loops. It still parses each head with net/http, and its gain was not measured.

### The agent

| `--agents 1 --grants 10000` | Agent's CPU per check, µs | p50, ms | p99 | Agent's peak RSS, MiB |
|---|---|---|---|---|
| Forwarding, eba8a79 | 159 | 1.41 | 7.1 | 427 |
| On the loops, one for each core | 114 | 0.93 | 3.9 | 181 |
| **One loop for each eight cores** | 84 | 0.98 | 5.5 | 178 |
| The same, answering on the SDK's goroutine (8204b56) | 88 | 1.10 | 6.2 | 178 |
| Local answers, eba8a79 | 128 | 0.66 | 2.4 | 464 |
| **Local answers, now** | 41 | 0.40 | 2.0 | 73 |

Steal was 2.2 to 2.6%. The agent shares its cores with the load generator, and its time includes its start.

The roofline is wake-ups. A local answer needs one, with a read and a write. A forwarded check needs two of each, so about twice the local 41 µs, which is
what it costs. In a profile with 16 loops, the kernel had 60% of the samples, and more than half of those were context switches.

- **Fewer loops are cheaper.** A loop that idles for 5 ms gives up its processor, and then wakes through Go's scheduler. On 16 busy cores at 4,000 checks/s,
  two loops instead of 16 took 179 and 135 µs against 251 and 278. The p99 above may be their price; one run does not establish it.
- **Wrong guess: the third wake-up matters.** The SDK's reader wakes the loop to send the answer. Running that turn on the reader's goroutine changed the
  time by -17% to +6% in six pairs of runs, so it was reverted.

### Admission

The throttle of the dominant caller followed the other callers' requests, which no longer include their checks. This is `--workload noisy --connections 300
--grants 10000 --duration 3s`, one run each. The cells are the p99 of checks and of grants in ms, and no check failed.

| Variant | idle | prefixes | unary-checks | invalid-json | large-batches |
|---|---|---|---|---|---|
| With the throttle and the yields | 3.5, 113 | 7.1, 139 | 8.2, 119 | 4.5, 120 | 5.0, 119 |
| With neither | 1.4, 117 | 4.7, 127 | 11.9, 141 | 3.2, 118 | 3.5, 205 |

The throttle and the yield under an estimated load were removed. Because of the grants' 205 ms, a step still yields after a whole slice, and a paced reader
after a wait; that combination was not measured. A flood of unary checks passes through neither mechanism. It keeps both loops, and so both cores, busy.

### Three times the capacity

This is `--workload overload --grants 10000 --replica-cores 1 --duration 500ms` without the throttle and the yields, one run each. Rates are in thousands of checks/s.

| Interface | Capacity | Answered at the peak | Within 200 ms | Last failure after the peak, s | Generator's p99 lateness, ms | Second caller's failed checks |
|---|---|---|---|---|---|---|
| Unary gRPC | 81 | 100 | 23 | Over 2.5 | 4,260 | 263 |
| JSON | 55 | 29 | 3 | Over 2.5 | 266 | 49 |
| Batches | 680 | 667 | 438 | 1.3 | 108 | 0 |

The target of 80% and a recovery within a second is missed on all three. Unary gRPC's capacity was [33,000/s before](admission.md), and the generator
cannot offer three times the new one: half of its calls left 1.7 s late, and the second caller runs in the same process. So that row does not measure the server.
JSON has four connections for each client, so its queue is probably still in the client's pool, where the server cannot reorder it.
