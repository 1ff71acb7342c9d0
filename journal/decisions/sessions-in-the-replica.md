# Sessions are evaluated in the replica

## Problem

In 0.4.0 [the client](sessions.md) guessed from watch events which grant had ended, and queued an `Explain` to find the next one. It could not tell an ended grant from an unconfirmed one.
If it kept the longer deadline, a session outlasted its last expiry. If it dropped it, a valid session ended. Five expected-failure tests showed both sides, after many patches.

## Finding the sessions that a write affects

| Option | Verdict |
|---|---|
| Evaluate all sessions after every write | Rejected on paper: an estimated 40 ms for 20,000 sessions, so a whole core at 400 writes/s |
| Filter by watch events, as the client did | Rejected. An event names no descendant, so it needs the same guessing. |
| **Index each session by the records that allow it, and follow the check index's feed** | Chosen. Every write to the index passes through that feed, and a kind of change without a case evaluates all sessions under its resource. |

A deny rule or a condition therefore needs no change in the follower. One that starts at a known time must lower the `ExpiresAt` of an allow. A check's context must also be copied into the session's query.
A seeded test compares every update with fresh checks over 4,800 random writes, and catches six mutants of the dependency rules.

`FindContinuousExpiry` was not reused. It returns no records, stops silently after 4,096 steps, and needs an overlap as wide as the clock's interval, which is widest after
a failover, when all sessions are evaluated again. `FindContinuousAccess` follows true time instead, so a grant that starts exactly when another ends now continues a session.

## The lease

A heartbeat from the replica can wait in a paused process or a socket, and would then renew a lease with old knowledge. The client asks instead, and counts the lease from its own sending.
The replica answers after a linearizable read, which all waiting streams share. That needs no clock assumption beyond those of a read, and an agent can forward it without keeping state.

## Wrong guess: an update must wait for the release

The first version held each update until its write was released, as a check does. The loss of the leader's site stalls releases for over a second under `may-freeze`.
A held update blocked the confirmations behind it, and an empty stream at another replica was confirmed at once, so clients moved between healthy replicas three times in 1.2 s.
An applied write is committed and cannot be undone, and sessions were never linearizable, so the wait protected nothing.

The table has the time from a revoke's acknowledgement to the session's end, from `BenchmarkSiteLoss` with 20,000 sessions, 4,000 checks/s and 100 writes/s.
Everything shared four cores of a machine with a load average of 35 to 60. Each cell is one run: median, p99 and maximum in ms.

| Case | Waiting, revokes over 30 s | Waiting, revokes over 9 s | Not waiting, revokes over 30 s |
|---|---|---|---|
| `continuous`, killed | 2, 22, 25 | 2, 22, 184 | -41, -16, -12 |
| `continuous`, paused | 2, 23, 343 | 3, 190, 717 | -40, -15, 199 |
| `may-freeze`, killed | 3, 260, 291 | 3, 278, 1,945 | -58, -31, -18 |
| `may-freeze`, paused | 3, 38, 1,288 | 6, 134, 1,786 | -41, -10, -8 |

The last column also has a search for a replica that asks again while another replica is silent. That change was not measured by itself.
A client needs about 0.6 s to leave a paused replica, so the p99 depends on the share of revokes that fall into that time.

## Replicas of 0.4.0

They have no session stream. Ending all sessions would stop production if a client were upgraded first, and keeping the old monitor would keep its bugs.
The client polls instead, which it also needs beyond its share of a replica's memory. A check's expiry replaces a later one, so polling never outlasts an expiry, and follows no takeover.
`exec` of this version against a 0.4.0 cluster, and of 0.4.0 against this version, each ran past the grace period and ended after a revoke.

## What remains

A check names the oldest allowing grant. If no replica answers between that check and that grant's expiry, the session ends although another grant allows.
Only the last expiry in every check would close this, at a cost to all checks.

One run of a history checker on 0.4.0 saw 1 of 1,338 sessions 0.53 s after its expiry. Its history was not available, so the cause is not proved. The figure matches the 500 ms
that `finishCheck` gave a longer, ended grant after each check (`explainDuration`). That code is gone.
