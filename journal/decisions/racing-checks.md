# Checks that race a write

## Problem

A replica blocked a check from applying a write that changes its answer until it learned of the release. The release took two hops:
holders told the grantors, and grantors told everyone. At the leader's site that was 75 to 81 ms, so with 5% of the checks racing
(`hot`) the p99 of all checks was 56 ms. A check at another site straight after an acknowledgement waited up to 20 ms.

Two sites that each answer alone must between them block for their round trip, unless something is assumed about clocks or
minimum delays. With 75 ms between sites a and c, the limit is 37.5 ms.

## Each step, in the simulator

`TestRacingCheckWaitsForOneHop`, with one rule at a time edited out. The figures are p99 in ms at sites a / b / c; b leads.

| Version | Racing check | Check after the acknowledgement | Write | Racing checks that wait |
|---|---|---|---|---|
| Two hops | 46 / 74 / 47 | 1 / 18 / 7 | 120 / 119 / 132 | 47% |
| One hop: each replica combines promises and reports | 43 / 42 / 31 | 17 / 1 / 12 | 115 / 83 / 115 | 37% |
| Also read at the report | The same | The same | The same | 37% |
| Also report together with the last voter | 37 / 21 / 38 | 17 / 1 / 18 | 115 / 84 / 121 | 28% |
| Also let the central site report later | 37 / 13 / 37 | 17 / 1 / 18 | 115 / 84 / 122 | 25% |
| **Also delay the acknowledgement** | **37 / 13 / 38** | **0.6 everywhere** | 117 / 102 / 124 | 23% |
| All but the read at the report | 44 / 42 / 38 | 0.6 | 117 / 102 / 123 | 35% |
| All but the single hop | 39 / 47 / 45 | 1 / 20 / 7 | 117 / 120 / 129 | 34% |

Reading at the report gains nothing alone, because an untimed report leaves at the apply. It is what makes a delayed report free.

**The central site.** Sites a and c wait 37 ms for each other whatever b does, so b's report may leave up to 16 ms late. It takes half of
that slack and leaves the rest for jitter.

**Timing.** I considered scheduling by the entry's time, but the intervals' midpoints differ by more than the gain. Every replica applies an
entry when the leader's commit message arrives, so the delay is half the difference between the leader's longest round trip and the own one.

**The acknowledgement.** Each report that arrives implies when it reaches the sender's farthest voter. Predicting from those arrivals, not from the
schedule, also covers a holder that was late. Writes at site b pay 18 ms for it, and the worst site 2 ms.

Progress messages no longer share the sequencer's 8 ms interval, which had delayed each hop by up to that much. Cleared indexes travel only
with other messages, unless a node of the first release or more than 64 holders need them.

## On processes

`hot` with 100,000 grants, 40 s, three alternating runs on an otherwise idle machine that ran a second cluster on its other 16 cores. Worst site, in ms:

| | aa159ba | Now |
|---|---|---|
| p99 of all checks | 55.8, 55.8, 56.8 | 16.1, 16.9, 17.4 |
| p99 of racing checks | 80.9 | 37.4 to 37.9 |
| p99 after an acknowledgement | 18.9 to 20.2 | 0.78 to 0.86 |
| Revoke p99 | 141 to 143 | 125 to 126 |
| CPU per check, µs | 103 to 111 | 96 to 97 |

## Changes of rights

A suspension or a role also changes what a check returns, and was applied without waiting for its release: a caller was refused at one node and
then allowed at another. Making all checks wait after any such change would have blocked everyone for 37 ms at each offboarding. The view instead keeps the versions
of the access rules from the released index on, and a check waits only if two of them treat its caller differently. Two changes within one
apply batch hide a version, and only then do all callers wait.

## Past the limit

**Showing a committed grant before its release.** In the simulator this halves the racing checks that wait (23% to 11%), and moves their p99
from 37.7 to 34.3 ms, since revokes still wait. The history checker found 28 violations in two seconds: a grant allowed at one site and then unknown at
another. A tenth off the tail does not pay for a second consistency level, so there is no switch.

**A declared minimum delay** (reasoned, not run). If no message crosses from a to c in under 35 ms, a could keep giving the old answer for 35 ms after it
sends its report to c. But b hears that report after 15 ms, so a needs a separate send time for each recipient, and the window then shrinks to
the jitter. The cost is a safety assumption on the network and on every timebase at millisecond scale: a shorter route or a node that
was moved would allow a revoked grant silently, under a setting that nobody would think to change. It was not built.

## Models

`spec/leases.pml` has promises, reports and the barrier of a lease, and five new mutants. The added state first exceeded 2 GiB in three cases. Dropping the holder's applied
index, which only bounds other values, and resetting replies that can no longer count brought the same bounds down to at most 8.4M states.
