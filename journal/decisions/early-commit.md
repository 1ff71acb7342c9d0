# Committing at the followers

## Problem

A revoke from site c had a p99 of 141 to 156 ms in `polaris`, against a target of 130. Across the loss of the leader's site it took 0.68 s, against 0.6.

## The physical minimum

Sites a and c each answer checks alone, so a revoke from c must reach a, and a's confirmation must return. That takes 75 ms directly, and 72 through site b. With the leader in b, in ms:

| Step | Before | Now |
|---|---|---|
| Forward to the leader | 21 | 21 |
| Commit by b1, b2 and a node of a | 30 | 0 |
| The entry or its commit reaches c | 21 | 21 |
| The reports of a and c cross | 37.5 | 37.5 |
| The network's share | 109.5 | 79.5 |

The last 6 ms are a's wait to report together with c, which keeps racing checks short. A site's loss adds 175 ms until the first campaign, and 75 ms each for the
pre-vote, the vote and the first append. The write then takes 112 ms instead of 150, which makes 512 ms.

## Options

| Option | Result |
|---|---|
| Report an entry before its commit | Rejected [earlier](revoke-latency.md#confirming-an-entry-when-it-is-appended): checks must then wait for entries whose effect is unknown. |
| Every voter sends its acknowledgement to all | Not built. It has the same gain with four times the messages. |
| Hold the append to other sites until b2 has acknowledged it | Not built. It saves a message, but puts two syncs in series. |
| **A conditional commit** | Chosen. Once the leader and b2 have synced an entry, any third disk commits it. The leader says so, and each follower commits after its own sync. |

The conditional commit replaces the empty append that announced the commit, and that append's response. Its argument needs three conditions:

- The entry is of the leader's term, and no membership change is unapplied. The leader would then commit it on that follower's acknowledgement.
- The follower has synced it in that term. A follower that has voted in a later term acknowledges nothing of the earlier one.
- The log's hashes match. A leader that resumed from a memory image can have another entry with the same index and term.

`spec/earlycommit.pml` checks the rules about terms with five voters and three terms. Four terms also passed, with 58M states. Membership changes are covered by the simulator and a unit test, not by the model.

## Results

| | Before | With early commits | Also 24 ms [between entries](../measurements/protocol-cpu.md) |
|---|---|---|---|
| Simulator, write p99 at sites a / b / c, ms | 117 / 102 / 124 | 88 / 74 / 95 | |
| Simulator, racing check p99 | 37 / 13 / 38 | 38 / 14 / 38 | |
| Simulator, longest write across a power loss of site b | 585 | 527 | |
| Processes, revoke p99 on three 8-core machines, 12 s each | 127, 129, 168 | 100, 102, 113 | 115, 119, 120 |
| Processes, longest revoke across a power loss of site b | 590 to 696 in eight runs of eba8a79 | | 524 to 639 in eight runs |

In the last row, the three runs with under 2% of steal time had 524, 541 and 598 ms.

One run of `polaris` at 3M grants, for 120 s over 300 connections and with 7% of steal time, had a revoke p99 of 124 ms and no failed check. It included the release's other changes.
Over 5,000 connections the same four load cores were too few: the generator was 35 ms late at p99, 1.5M checks were late, and the revoke p99 was 459 ms. That run had no control.

A check replica completes no majority, so a cluster with any gains nothing, and still pays for the longer interval. Its relay could pass the commit on, which is not built.

## What it broke

A successor for a handover had to have every released entry at each tick. A release now often precedes the acknowledgement of c1, so in one seed the only voter with all links became the leader after 7.5 s.
A successor may now trail by 125 ms.

With that fix, the pacer and the shedding, 20,800 new seeds passed, 3,200 of them with agents.
