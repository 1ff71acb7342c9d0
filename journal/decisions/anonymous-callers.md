# Anonymous callers and stale connections

## Problem

Two loads needed no credential. 200 gRPC health calls of 31 MiB took a replica past 12 GB: the health service received its request
before looking at it, and grpc-go has one message limit for all methods. 19,950 idle connections used the last descriptors of a process
that may have 20,000, so Pebble could not open a file and the replica halted.

A third fault has the same owner, the connection. A certificate is presented only in the handshake, so a client with rotating
certificates was refused for good once the first had expired.

## Memory

| Option | Verdict |
|---|---|
| Require a credential for health | Breaks the probes that the docs describe. |
| A second gRPC server with a small message limit | Tokens arrive with calls, so the handshake cannot choose the server. |
| Refuse in `InTapHandle` | It sees no message size, and allocates for every unary check. |
| A global bound on health calls | Whoever fills it fails the liveness probe. Each open stream can also buffer its window of 512 KiB. |
| Close an anonymous connection after a fixed number of bytes | Closes long-lived probes, and turns the refusal of a large request into a reset. |
| For each anonymous connection, 16 open calls and 64 KiB while any is open | Chosen. An authenticated connection reads one flag. |

The first calls of a token's holder are anonymous until the token is verified, which can wait for the provider's keys. The reader
therefore waits for verifications in progress before it closes a connection. net/http also allocates the declared size of an HTTP/2
frame, up to 1 MiB by default, so frames are limited to 16 KiB.

## Descriptors

Each port gets half of what `RLIMIT_NOFILE` leaves after a reserve. That alone saves the process but lets idle connections keep every
caller out. An idle timeout only sets how often they reconnect. So anonymous connections have a small part of the limit, in which a new
one evicts the oldest. Evicting at once would break handshakes when thousands of real clients reconnect together, so a connection has 2 s.
The price is that a sustained flood delays new connections in the backlog.

One replica of a dev cluster, on loopback, with a limit of 20,000 descriptors; one run on a shared machine:

| Load | Peak RSS | Descriptors | A CLI check on a new connection |
|---|---|---|---|
| None | 54 MiB | 51 | 25 ms |
| 200 health calls of 31 MiB, on 200 connections | 114 MiB | 51 afterwards | 24 ms afterwards |
| 19,850 idle HTTP/2 connections, opened in 19 s | 311 MiB | 2,100 | 1.05 s while they were opened, 42 ms afterwards |

The peer port already had a bound of 512 handshakes of 3 s, and reads at most 2 KiB before it knows the peer.

Not bounded here: a caller with a credential, and the requests of one whose certificate or token is genuine but no longer valid. Both
reach the ordinary limits of a method.

## Stale certificates

The SDK polls its files, and opens new connections while the old ones drain. For other clients the replica closes the connection, 5 s
before the expiry so that the renewed certificate arrives in time. grpc-go cannot send GOAWAY on one connection, so a call in progress
fails as it would in a network fault. A new connection is left open for 5 s, or a client with an expired certificate would see only
resets and never the cause.
