# The delay proxy and the dev cluster

## Problem

Every latency figure of the project is measured through simulated delay, and every partition test relies on it. `tc netem`
and firewall rules need root, which `grantd dev` must not, so a user-space TCP proxy does both jobs. Its error goes straight
into the write latency, several times per write.

## Timer

Go's runtime waits for its timers in `epoll_wait`, whose timeout is in whole milliseconds. A timerfd that is registered with
the same poller ends that wait at the exact time, and needs no thread or spinning.

Excess over a configured round trip of 75 ms, 30 round trips per run, alternating runs of `BenchmarkRoundTripError`. The
machine was a shared 32-core AMD EPYC VM with a load average near 38, which explains the p90.

| Timer | p50 of three runs (µs) | p90 of three runs (µs) |
|---|---|---|
| `time.Sleep` | 1,875, 1,845, 1,758 | 2,075, 2,490, 2,200 |
| timerfd (chosen) | 408, 430, 388 | 1,134, 2,188, 622 |

The excess covers two delays, four loopback hops and the echo server. Each direction first owned a timer, which doubled
the descriptors of a connection. Connections now share a pool and hold a timer only while they sleep.

## Short delays

With 1 ms between zones, the proxy's own error was a large part of a confirmed check. Each direction added two wake-ups to its delay: one to read the message, and one to deliver it.
The delay now starts at the kernel's timestamp of the arrival (`SO_TIMESTAMPNS`), which removes the first. No message is delivered before its whole delay has passed.

A client sent a message every 0.3 ms through a proxy with five cores, and changed between the variants every 100 ms. The client and its echo polled without sleeping.
The table has the excess over a round trip of 1 ms, in one run of 12 s. A second run, at a much higher steal, also had the lowest p10 with both changes.

| Variant | Lowest, µs | p10 | p50 | CPU, s |
|---|---|---|---|---|
| Before | 64 | 180 | 310 | 1.70 |
| [Raw system calls](../measurements/cpu-per-check.md) | 78 | 127 | 280 | 1.26 |
| The kernel's timestamps | 57 | 82 | 192 | 1.56 |
| **Both** | 51 | 70 | 129 | 0.97 |
| Both, on one Go processor. Not kept, because one core cannot carry three sites. | 51 | 69 | 103 | 0.66 |

Three further runs of the first and the chosen variant had a p50 of 236, 239 and 251 µs against 85, 84 and 90, at under half the CPU.
**This corrects the simulated network, and makes no replica faster.** Figures with `--zone-rtt` from before and after the change are not comparable.
Waking early and spinning would remove the second wake-up. It was not built, because it would take an estimated one or two cores at 40,000 messages a second.

## Buffer

A direction of a connection holds at most 8 MiB, which bounds throughput at 8 MiB per one-way delay: 224 MB/s at 37.5 ms.
`BenchmarkThroughput` measured 222 to 226 MB/s in four runs, so the bound is the limit and the proxy is not. Echoing 500 MiB
took 2.0 s of CPU, the client and the echo server included. Read buffers start at 4 KiB and grow to 256 KiB only while reads
fill them, since a benchmark opens thousands of nearly idle connections.

## Partitions

These options were rejected by reasoning, not measured.

| Option | Why not |
|---|---|
| Close the connections | Both ends learn of the partition at once. The hard case is the silent one. |
| Discard the bytes | TLS fails on the first record after the heal, which no real network causes. |
| For `--one-way`, block one direction of every connection | No TLS handshake completes in either direction, so the first reconnect makes it a full partition. |

The proxy holds the bytes. A one-way partition blocks the connections that one side dialed, which works because a replica
sends messages only on those.

## Processes

| Problem | Choice |
|---|---|
| `go run` deletes its binary while a detached cluster still restarts nodes | Execute `/proc/self/exe` through a link named `grantd`. It needs no copy of the binary per cluster. |
| A Unix socket path has at most 108 bytes | Processes run in the cluster directory and use relative paths. Other processes dial through `/proc/self/fd`. |
| A port is free while its replica is down, and another cluster or an outgoing connection takes it | Ports are below the ephemeral range, and the supervisor holds an abstract Unix socket named after each. |
| A test that times out runs no cleanup | The supervisor exits when a pipe from its launcher closes, and the nodes have `Pdeathsig`. |
| A binary built by the tests is invisible to `go test`'s cache, so a changed server could report a cached pass | The test binary runs as `grantd` itself. |
