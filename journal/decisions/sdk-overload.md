# How the SDK avoids prolonging an overload

## Problem

An expiry storm during the loss of a site, with a short burst of checks, failed 2.8M checks, and the outage outlasted the burst by a minute. The
[throttle](overload.md) had been built for a few busy clients. Polaris has over a thousand clients with a few dozen checks a second each, which never reach its minimum
of 64 pending checks.

## Method

A throwaway open-loop program ran 600 clients on four cores against a dev cluster with one core a replica, on an AMD EPYC VM whose other 16 cores were busy. Every
check asked for the same allowed key. A check is in time if it is answered within 200 ms of its schedule. The replicas still served each connection on a goroutine, and
one of them answered about 27,000 single checks a second in time. Each cell has three alternating runs, and each row adds its change to the row above.

## Checks

| Change | One replica, 100,000/s for 3 s: in time, thousands/s | Five replicas, 240,000/s for 2 s |
|---|---|---|
| None | 2.4, 4.6, 3.9 | 139, 181, 144 |
| **The third message waits for up to the backlog, instead of 2 ms** | 96, 94, 90 | 210, 232, 187 |
| No hedge until a check has waited four times the target's backlog | Not applicable | 231, 237, 239 |
| **No work for finished checks** | 78, 96, 91 (with the changes for [CPU](../measurements/sdk-cpu.md)) | 228, 239, 234 |
| **The age of an unanswered heartbeat counts as backlog** | 100.0, 99.9, 100.0 | Not run |
| One message in flight instead of two | 100.0, 99.9, 100.0 | 239, 239, 194 |

After the burst at one replica the rate fell to 10,000/s. Without a change, checks went on failing for 1.3 to 1.6 s. With the first change none failed.

The largest gain refuses nothing. A message costs both sides as much as dozens of checks, so the capacity is one of messages, and a client that holds its checks while the
replica is behind raises the capacity in checks. The 2 ms limit existed because unanswered messages may be waiting for a write. Heartbeats never wait for one, so they measure
the backlog. They also pass the client's own queues, so the same rule relieves a client that is short of CPU, as this one was in the last column.

The fourth row shows no gain, because no check reached its timeout of 3 s. It stays for longer overloads, in which a stream was also replaced, with a handshake, for one
check that was 8 s old. The last row was removed again.

**The best delay of a hedge is not settled.** In one pair of 36 s runs of `storm-outage`, with 2,000 connections and a median latency of 63 to 77 ms throughout, 5,779 checks were
late with the factor of four and 756 before any change. The failover had 4,025 and 207 of them. The likely cause is that the backlog was also added to the overdue delay, so new
checks kept going to the dead site. The factor is now 1.5, and the overdue delay uses the larger of the latency and the backlog. `storm-outage` was not repeated, and the
throwaway program does not separate the two:

| Version | Five replicas, 240,000/s: in time, thousands/s | Failed checks in the second after a pause of c1, at 140,000/s |
|---|---|---|
| No change | 176, 158, 149 | 756, 331, 8,433 |
| Factor of four | 235, 216, 240 | 95, 542, 1,817 |
| **Factor of 1.5** | 166, 228, 240 | 1,381, 6,493, 806 |

The smaller factor stays because the larger one alone makes a hedge late from a backlog of 40 ms on.

Four busy clients that offered one replica 1.8M checks a second got 1.14M in time before and 1.25M after, and had their last failure within 20 ms of the end (one run each).

## Writes

A refused write was repeated five times a second until its timeout. Against a fake replica that refused everything for 2 s, 1,000 writes made 11,864 attempts. With a
budget they make 1,246. The budget is separate from that of hedges, which thousands of checks a second would fill. A fixed rate would leave the waiting writes to time
out after the overload, so each retry that succeeds pays for two more. All 1,000 had succeeded 1.5 s after the refusals ended.

## Expensive checks

A check that is slow to compute was hedged like any other, which doubled its cost. "Never hedge while the replica answers others" was rejected on paper: a client with only
expensive checks sees no others, and a replica that cannot learn of a release would hold a racing check until its timeout. The replica names its expensive checks instead.
A check that a later one has overtaken is hedged only after 150 ms. Tests cover the first rule, and the effect of neither was measured.

## Redials

The first redial was immediate. It now waits for up to 2 s while another replica works. When 1,250 clients in one process lost all 5,000 connections at once, 4,552 and 3,520
of their own checks were late before, and 6,192 and 2,930 after. **That is no gain**: the process's four cores were 74 to 84% busy in all four runs, against 30% before the handshakes. The effect on
other callers of the replicas, for whom the change is meant, was not measured.
