# The forwarding agent

## Problem

Only a Go program got coalescing, failover and leases under `may-freeze`. On separate machines at 40,000 checks/s, the first release had a p99
of 12 to 25 ms through the SDK and 126 to 150 ms through unary gRPC. The target for an agent was 1.3 times the SDK's p99, with no failed check.

## Design

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Who gets the SDK's behavior | One process: the server's transports over the SDK | An SDK for each language repeats the failover, and helps no proxy. A TCP proxy can neither coalesce nor stamp. |
| How a batch travels | Each check on the SDK's stream | `BatchCheck` carries no caller timebase, so it takes a quorum round. It runs only if an allow expires while its batch waits. |
| Whose authority | The agent's credential | Passing tokens through needs a stream for each caller, which ends the coalescing. |
| Who may connect | Users that the kernel names: `SO_PEERCRED`, and `sock_diag` on loopback | File modes do not protect a port. A shared secret must be configured in every proxy. |

`sock_diag` reports user 0 for a socket that its owner has closed, so a caller that sends and closes would be root. The agent requires an inode.

## Measurement

Five 2-core replicas under `may-freeze` and one 8-core load machine for each site, all AMD EPYC VMs, 2 ms apart within a site. Their traffic passed
through tunnels that use their own cores, and their speed varied between runs. 40,000 checks/s, 400 writes/s, 10,000 new grants for each site and run,
12 s. Each load machine had one agent. No check failed in any row.

| Caller | Worst site's p99 in each run, ms | p50 over sites and runs | Agent's CPU per check at 16,000/s |
|---|---|---|---|
| SDK, 20 connections for each site | 20.2, 19.5, 29.4, 38.4 | 2.1 to 5.8 | |
| **Agent, unary gRPC** | 20.0, 19.2, 14.7, 11.0 | 3.0 to 5.5 | 119 to 130 µs |
| **Agent, JSON** | 26.9, 17.7, 14.6, 13.7 | 3.7 to 6.2 | 114 to 124 µs |
| SDK, one client for each site; run later, not alternately | 8.8, 7.0, 6.0 | 2.4 to 3.1 | |

The medians are 0.7 times that of the SDK with 20 connections, and 2.3 to 2.4 times that of one client. The first ratio owes much to the agent
being one client, which sends the replicas fewer packets. The second is the price of the extra hop, and misses the target.

## Where the gap goes

Profiles at 8,000 checks/s, on one machine that other work overloaded:

| Share of the agent's CPU | gRPC | JSON |
|---|---|---|
| Decoding the check, the pipeline, sending it and encoding the answer | 10% | 12% |
| The rest of the transport library, with its system calls | 68% | 55% |
| Go's scheduler | 13% | 23% |

The cost is one local call for each check. The caller pays it again: the generator's p99 lateness rose from under 0.7 ms with one SDK client to as much as 3 ms.

| Change, alone | Worst site's p99, ms | CPU per check | Kept |
|---|---|---|---|
| gRPC without a read buffer, as under TLS; one pair of runs | 29.4 against 20.0 | 129 against 128 µs | The buffer, on weak evidence |
| JSON with 3 Go processors instead of 10 | 17.2, 12.2, 13.2 against 17.7, 14.6, 13.7 | 93 to 98 µs | No: it caps the throughput. `GOMAXPROCS` selects it. |
| JSON with 6 messages in flight instead of 2 | 17.2, 15.0, 11.6 against the same | 113 to 120 µs | No |

**Wrong guesses.** Reads were a tenth of the gRPC profile, yet buffering them saved no measurable CPU on these machines. And I expected the SDK's
coalescing delay to matter on a single stream; tripling the window changed nothing beyond the noise.

## Why one client for each machine matters

With 5,000 SDK connections at the same rate, over 90% of the checks failed on these machines: with this SDK, with a hedge delay of 150 ms, with the first
release's SDK, and with its replicas too. Each check is then two packets, and the replicas' machines were under 7% idle, with a fifth of their time stolen.
