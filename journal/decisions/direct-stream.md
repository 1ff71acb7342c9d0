# A stream without HTTP/2

## Problem

At Polaris's shape, 40,000 checks/s over 5,000 connections, a connection carries eight checks a second and nothing can be
batched. The p99 stayed at 2.4 to 3.4 ms against a target of 2, and the no-op server on grpc-go was itself at 1.8. Tuning
around the library had run out ([check-latency.md](../measurements/check-latency.md)).

A profile of a replica showed where the rest went. The decision was 9% of its CPU. grpc-go passes each message from the
connection's reader to the handler and on to the connection's writer, which yields once more in the hope of a larger write. Each
hand-over can wake a thread on a halted virtual CPU. The client does the same in reverse, and took 150 µs of CPU per check.
Each connection also keeps four goroutines, whose stacks made a collection's mark phase 38 ms long.

## Options

| Option | Verdict |
|---|---|
| Fewer allocations around grpc-go | Makes collections rarer, but leaves the hand-overs, which set the p99. Not built. |
| A second, minimal HTTP/2 server for one method | Any gRPC client would gain on the server's side. It means our own HPACK, flow control and settings, exposed to every client. Not built. |
| The same messages in frames on TLS, selected by ALPN | One goroutine per side, no new port, certificate or message type. Chosen. |

gRPC has a hook for this: credentials can return `ErrConnDispatched`, and it then leaves the connection alone. The stream handler
and the SDK's stream each got a two-method transport, so admission, authentication, hedging and the caller timebase exist once.
The SDK falls back to `CheckStream` when the endpoint selects `h2`, which covers proxies and a rolling upgrade.

## Result

An idle 32-core VM, 200,000 grants, 5,000 connections, 14 s, alternating. The old build is 267dbd6.

| | p50, ms | p99 | p99.9 | Replica's CPU per check, µs | Generator's cores |
|---|---|---|---|---|---|
| gRPC stream | 0.54, 0.56, 0.55 | 1.86, 1.92, 1.82 | 7.1, 12.5, 10.4 | 129, 130, 129 | 7.6, 7.8, 7.7 |
| **Direct stream** | 0.31, 0.32, 0.29 | 0.98, 1.07, 0.88 | 1.7, 3.6, 1.7 | 106, 107, 100 | 5.5, 5.6, 5.1 |
| No-op server, direct | 0.27, 0.26, 0.28 | 0.81, 0.79, 0.87 | 1.4, 1.3, 2.5 | 67, 67, 68 | 4.8, 4.8, 4.9 |

The second row also has a cheaper apply and more pacers in the generator. The transport by itself, on a machine that was too
noisy for latencies, took the generator from 5.8 and 6.1 cores to 4.2 and 4.5, and the replica from 146 and 154 µs to 124 and 133.

A replica now allocates 3.6 MB/s instead of about 10, nearly all of it for writes and peers. A check leaves 24 bytes, inside
`crypto/tls`. Half of what a check still costs the replica is the `write` system call, which on loopback includes the
receiver's TCP processing.

## What it costs

- **A second connection.** Writes, reads and discovery still use gRPC. That connection is opened by the first such call, and
  after the first write or batch also to the standby replicas, so that those calls fail over without a handshake as before.
- **The caller makes the system call.** `CheckAsync` used to queue and now writes, 15 to 45 µs on these machines. One pacer thread
  could no longer offer 16,000 checks/s on time, so the generator has more of them. The write must never block, which
  holds while at most 8 KiB are unanswered; beyond that a goroutine sends.
- **What HTTP/2 did for free** had to be written: an idle timeout, an error that ends the stream, and the drain at shutdown.

I first set the idle timeout as a deadline on the socket. gRPC clears the deadline after the handshake returns, in a race with
the new goroutine, so it is a timer. Serving the stream inside the handshake avoids that, but `GracefulStop` waits for
handshakes before it tells the other clients to leave.

## The window is not a linger timer

A check never waits for others while fewer than two messages are unanswered. Beyond that it joins the next message, which
leaves with the next result. The 2 ms timer only shortens that wait. I tried on paper to remove it: a distant replica would
then add half a round trip to each check, and two checks that wait for a write would block the stream for 80 ms. Lifting
the window for slow replicas instead lifts it under saturation, where it gives 5.4 times the rate ([saturation.md](../measurements/saturation.md)).
