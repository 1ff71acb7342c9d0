# Failover at peak, with many small clients

## Problem

The SDK's [failover](sdk-failover.md) and [limits](sdk-overload.md) were built for two replicas in a site and a few thousand clients. `global` has four, 85 ms to the next site, and
50,000 clients that mostly send 5 checks a second. The budget of hedges had a floor of 4 a second for each client, so it limited nothing for them.

## Method

A test ran 40 such clients in fake time, against four fake replicas and a fifth at 85 ms. Each replica served one message at a time, in 0.5 ms unless stated.
The figures therefore show the SDK's rules, and no machine. Each is one run. `client/fleet_failover_test.go` keeps the scenarios with 16 clients, and each of its tests fails on the earlier code.

| Scenario | Measure | Before | After |
|---|---|---|---|
| One or two replicas freeze | Slowest check | 4.3 or 8.1 ms | The same |
| One thaws while the others report saturation | Checks sent to the other continent in the next 3 s | 3% | None |
| The site pauses for 400 ms | The same, in the first and the next second | 23% and 13% | 4% and none |
| The site is lost for 8 s | Slowest check | 206 ms, or 2,065 ms in one of three runs | 104 ms |
| It returns after refusing for 26 s | Time until it has all checks | 250 ms | 5 s, linearly |
| Checks take a quorum round of 45 ms for 5 s | Attempts per check; heartbeats, usually 1,200 | 2.2; 5,263 | 1.12; 1,474 |
| A message takes 5 ms, so the replicas are 55% busy | Attempts per check; p50 | 1.8; 98 ms | 1.18; 8 ms |
| A lasting overload of every replica, after its first 5 s, with 16 clients | Attempts per check | 3.8 | Under 1.1 |

A freeze already cost milliseconds. The harm came from replicas that were slow, and from the time after a thaw.

## Changes

They were measured together, except for the last two.

| Cause | Change |
|---|---|
| The floor of the budget | A token bucket that results fill, and only those of a replica without a backlog. The reserve of three is what the loss of a site takes. |
| A slow check was hedged to every replica of the site in turn. | It goes to a third only while the first is silent, and never to a stalled replica if another works. |
| Idle heartbeats pulled a small client's estimate of the latency down, so each check was overdue and caused four probes. | Heartbeats count only after 2 s without a result, two slow checks in a row raise the estimate at once, and probes repeat at most every 50 ms. |
| The late answers of a thawed replica counted as congestion, and a saturated neighbor as no alternative. | An outage that has ended is no congestion. Checks leave the site only if each of its replicas is slower than the round trip. |
| All clients returned within one probe interval. | Slow start, drawn for each check, so that it also holds for one agent. |
| **A bug:** a check that joined an unsent message whose checks were all hedged was not inspected for 2 s. | Each check advances the inspection. This alone took the slowest check from 2,065 to 104 ms. |
| Moves from a stalled replica needed no budget, also into a queue of seconds. | The target's last heartbeat must have taken under 150 ms. Judging by the backlog, which needs two slow heartbeats, left 1.8 attempts per check over 5 s of overload. This has 1.25 over 10 s. |

**Wrong guess: a freeze costs one token, which 20 checks earn back.** Once idle streams sent few heartbeats, checks had to find every frozen replica, and two freezes exhausted
a client's reserve in 1 of 25 runs. That check took 106 ms. A hedge that answers first, and within `HedgeDelay`, is now refunded. No replica with a queue answers that soon.

## What remains

The start of a sudden overload still costs about nine attempts for each client, within 2 s: its reserve, and moves to replicas whose queues it has not measured yet.
