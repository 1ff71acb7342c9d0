# Timings that follow the round trips

## Problem

The timing constants assumed round trips of 100 ms. Leases lapsed from 240 ms to a majority, campaigns overlapped, and the SDK hedged every write that took over 300 ms.

## Options

| Option | Verdict |
|---|---|
| Constants for 400 ms | A silent replica would stall writes for 610 ms in every cluster, instead of 310. |
| A setting | An operator must know it, and change it with the network. |
| The round trips that time the reports | They rise with queues and pauses, so overload would lengthen every stall. |
| A replicated value | A cluster that cannot elect a leader could not raise it. |
| **The fastest reply of 30 to 60 s, less 100 ms** | Chosen. It is 0 in a cluster of nearby sites, which therefore keeps every timing. A route that becomes longer is followed only after that time. |

## Why a wrong measurement is harmless

Of the timings that grow, only a lease's duration bears on which writes a check sees. Its request names it, so the two sides need not agree beforehand. Varying it needed four rules:

| Hazard | Rule |
|---|---|
| A shorter request, also a delayed one, ends a lease that is in use. | A grantor keeps the later end. Version 0.4.0 does not, so durations are constant below format 5. |
| A grantor has missed the long request, and its grant of a later, short one counts for it. | The holder uses the shortest duration since the lease's round. |
| A restarted grantor or an image has forgotten the lease. | The limit of 800 ms stays. |
| A pinned triple waits 410 ms for forgotten leases. | A lease whose quorum needs endorsements is used for 400 ms at most. |

## What stays constant

- The leases of five voters. They first grew too, which raised two published bounds on stale answers after an undeclared freeze from 300 and 400 ms to 600.
  Limiting a lease to 300 ms after its replies arrive would bound the stale period, but not its distance from the wake-up, so it was not built. The cost is that of version 0.4.0: quorum rounds beyond 250 ms.
- The renewal margin is a rule of apply. If a release takes longer than it, a check of a grant that has just expired waits, and is still right.
- Subleases stay within a site.
- A `may-freeze` lease is honored for 800 ms, which must cover the age of the lease and that of a caller's anchor. With `independent_callers`, a distant replica therefore often needs another proof.

## Thresholds of three among six voters

| Threshold | Verdict |
|---|---|
| The rank of the quorum interval, a move of the baseline, the refutation of a host step | They follow from two faulty voters, and stay. |
| A provisional baseline ends after three reboots | Three of six leave three baselines, of which one is right. It now ends when fewer than three can remain. |
| Three voters explain a step of the witness | They must include a holder of every forgotten write. Three of five others do. After a reduction, one member and both removed voters do not, so those two count as one. Counting only members would never explain a step that all witnesses share. |
| Three voters' CA files exclude a caller | Stays. Two restored files still change nothing, and a split of three against three refuses. |
| The leader's cost and the campaign order | They count the members. Handovers end at a leader of every connected majority in all 32,768 graphs of six voters, and all 64 of four. |

## What processes and seeds found at 400 ms

- Raft abandons a handover after 700 ms, but the successor's vote request arrives after 800. The leader had appended again by then, so nobody led for 4 to 5 s. It now appends nothing for longer.
- A voter with an empty disk was fenced after its rejoin, and rejoined again. It had waited only 1 s for its links. It measures nothing without a Raft ID, so the extra delay moved from lease messages to heartbeats.

The two fixes shortened a rejoin from 17 s to 7 s. In 2 of 90 seeds with six voters, and in 1 of 40 with five before those fixes, a racing check still waited for over 3 s.
