# The server's transports and overload control

[admission.md](admission.md) has the later design, which admits requests by their memory and processor time.

## Problem

A check costs about a microsecond in the index. The transport around it costs 14 to 30 µs for a unary call, and has to cost
well under a microsecond on a stream or in a batch for two cores to reach a million checks a second. Under overload the same
process must keep renewing leases that last 400 ms, and Go's scheduler has no priorities.

## Method

The server ran as its own process, pinned to two cores, over loopback mutual TLS. A closed-loop client in another process
sent pre-encoded requests for 2 s per run. Each variant differed from the final code by one edit, and the variants ran
alternately, three times each. The load client was a throwaway program and is not in the repository.

The 32-core machine had a load average of 40 to 60, and the server got between 0.3 and 2.0 of its two cores. Rates therefore
say little. The tables give the server's CPU time per answered check, which was much steadier, and list all three runs.

Two probes ran beside the load: a one-byte TCP echo inside the server process, which stands for a lease message, and a second
caller that sent one check every 5 ms.

## The cost of a check

With the no-op backend:

| Interface | CPU per check, µs |
|---|---|
| Stream, 64 checks a message | 0.42, 0.48, 0.47 |
| gRPC batch of 100 | 0.53, 0.70, 0.50 |
| JSON batch of 100 | 0.91, 0.95, 0.83 |
| gRPC unary, 16 connections with 32 calls each | 14.2, 13.6, 16.8 |
| JSON unary, 128 connections | 29.1, 33.4, 26.7 |

Each change by itself, removed from the final code:

| Without | CPU per check, µs | Gain |
|---|---|---|
| The JSON fast path, batch | 8.1, 8.5, 7.0 | 9 times. protojson caps two cores near 250,000 checks/s. |
| The JSON fast path, unary | 34.4, 41.8, 35.2 | 17% |
| The adaptive GC percentage (`GOGC=100`), gRPC unary | 22.7, 25.0, 26.2 | 43%, for 60 MiB more RSS. The live heap was tiny here; a replica with a large index gains less. |
| Pacing the reader (below), gRPC unary | 20.4, 21.7, 18.9 | 30% |
| Stream workers, gRPC unary | 19.2, 17.5, 19.2 | 26% |
| A read buffer size of 0, gRPC unary | 18.5, 19.1, 17.4 | 23% |
| Static windows, gRPC unary | 12.2, 14.1, 15.0 | None. They stay because they bound a stream's backlog. |

The read buffer was removed for memory: 5,000 idle streams take 336, 337 and 341 MiB of RSS without it and 372, 364 and
365 MiB with it, GC headroom included. That it also saves CPU was a surprise, and the cause was not investigated.

Long-lived streams occupy stream workers. With more streams than workers, unary calls get new goroutines and lose that gain.

The codecs alone, from one run of `go test -bench Codec ./internal/server/codec`, in ns per check with validation:

| | Fast path | Library path |
|---|---|---|
| Protobuf decode | 89 | 390 |
| Protobuf encode | 38 | 385 |
| JSON decode | 172 | 2,530 |
| JSON encode | 126 | 8,066 |

The fast paths allocate nothing. The library path for protobuf is vtprotobuf after a pass that refuses unknown fields and
invalid UTF-8, both of which `UnmarshalVT` accepts. A fast decoder handles only the plain form and passes the rest to the
library, so there is one definition of a valid request, and a differential fuzz test compares the two.

## Overload on streams

The backend spun for 1 µs per check. One caller kept 4 messages of 256 checks in flight on each of 500 streams, and sent the
next at once after an answer or a refusal. With no refusals a check costs 1.3 µs, so 1.3 divided by the CPU per answered check is the goodput.

| Variant | CPU per answered check, µs | Echo p50, ms | Other caller p50, ms |
|---|---|---|---|
| No gate | 1.29, 1.15, 1.30 | 709, 1,130, 854 | 1,272, 2,283, 1,529 |
| Gate, no yield (refusal after 20 ms) | 1.27, 1.26, 1.88 | 630, 209, 151 | 998, 324, 323 |
| Gate and yield, immediate refusal | 26.8, 25.6, 84.8 | 21, 20, 54 | 39, 39, 129 |
| Refusal after 20 ms | 2.83, 3.07, 11.1 | 6.7, 3.2, 32 | 8.5, 4.8, 68 |
| **Refusal after 50 ms** | 1.80, 2.22, 5.97 | 2.5, 3.2, 9.5 | 3.5, 3.5, 19 |
| Refusal after 100 ms | 1.65, 2.55, 3.03 | 3.6, 6.9, 6.7 | 4.3, 9.9, 10.5 |

In the third run of each of the last four rows the server got less than half a core. The tables above used the 20 ms
variant, whose delay they never reached.

- **A limit on concurrent calls cannot help.** A check never blocks, so at most `GOMAXPROCS` are inside a handler. The backlog is in
  the scheduler's run queues, and every goroutine that the network wakes waits behind it for longer than a lease.
- **Wrong guess: a semaphore is enough.** For the same reason it is almost never contended. The holder has to yield once, so
  that the other runnable requests reach the semaphore and park.
- **Wrong guess: refuse as fast as possible.** The first version did, and answered 19,000 checks/s while it refused 8.5 million.
  Refusals were the only requests that never parked, so they took the processors. Making them cheaper (no decoding, no message
  text) did not fix that; it is the "immediate refusal" row. A short delay did.
- 50 ms was chosen over 100 ms because the difference is within the noise, and a client can try another replica sooner.

A refusal is not free. A profile of the 20 ms variant is dominated by TLS and system calls, and the rows imply roughly 0.3 µs
per refused check. Offered about 1.8 times its capacity, the best run of the final code kept 72% of its goodput. A client
that keeps offering three times the capacity would leave less than half, by the same arithmetic. Doing better needs clients that back off on `OVERLOADED`.

## Overload on unary gRPC

One caller kept 512 calls in flight on each of 64 connections. Refusing a unary check saves only the microsecond in the
index, so shedding cannot protect anything. gRPC starts a goroutine per call as fast as it reads them, and its one hook before
that, the tap handle, has no matching call when a stream ends early, so a counter there would leak. Instead the connection's
reader takes a turn at the same gate after about 16 calls, and the excess stays in the socket.

| Variant | CPU per check, µs | Echo p50, ms | Echo maximum, ms | Other caller p50, ms |
|---|---|---|---|---|
| Unpaced | 21.5, 33.2, 35.2 | 61, 356, 770 | 1,062, 545, 2,174 | 463, 1,014, 1,217 |
| **Paced** | 15.0, 20.0, 21.3 | 6.3, 5.0, 8.3 | 286, 135, 43 | 4.9, 6.7, 9.9 |

Pacing was expected to cost a little at normal load. It gained 30% there too, probably because fewer calls are alive at once and the stream workers suffice.

JSON was paced later, once a flood over thousands of connections had been measured ([overload](overload.md)).

## Fairness

A fixed quota per caller is either too small for a bulk loader or too large to protect anyone. A caller may instead hold four
times the capacity that is still free. It needs no configuration, and no state for idle callers. In no run above was the second caller refused.

## Certificates without a wall clock

`crypto/tls` reads the clock to verify a client chain and to judge a session ticket. The server therefore only requests the
certificate, verifies the chain at the chain's own latest `NotBefore`, and passes the intersection of the validity periods to the
replica. A constant `Config.Time` would have kept resumption, but would also have stopped the rotation of ticket keys, so tickets are off.
