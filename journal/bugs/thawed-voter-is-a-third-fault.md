# Rolling freezes stopped six voters for 7 s (open)

- **Symptom.** In two of three runs of `polaris-vm --faults rolling-freezes --duration 120s`, all sites refused checks for 6.8 s, from the freeze of a1 and b1 on.
  That freeze directly followed one of b2 for 5 s.
- **Cause.** Three voters were faulty. A voter that has missed over 5 s may be a memory image, so it rejoins under a new Raft ID. Until it notices that gap,
  it reports its readiness from before the freeze. The benchmark took that for the recovery, and froze two more voters. Their thaw made three voters without a Raft ID,
  so a cold start of about 1 s followed. No reduction took part, because one needs four working voters.
- **Evidence.** The simulator has an outage of 6.4 s with that overlap, and none without it. The logs of the two runs were not examined, and neither the cause nor the fix has been confirmed on real processes.
- **Not fixed.** The benchmark could wait until the thawed node has applied a later entry; in 120 simulated thaws, no node that had done so and was ready became unready again.
  That would hide the stale readiness, on which an operator's automation relies too, so the benchmark is unchanged. The readiness itself should need a recent reply from a quorum.
- **Tests.** `TestTwoFreezesDuringARejoinStopServiceUntilTheyEnd` and `TestLongFreezesThatFollowEachRejoinCauseNoOutage`.

## How long a thaw takes

These times are from the simulator, with six voters, one confirmer, and witnesses that are right from the thaw on. A site of two takes quorum rounds
during the whole freeze of either replica, and then until both have leases.

| Freeze | Ready after | The site confirms again after |
|---|---|---|
| Under 5 s | 0.1 to 0.4 s | 0.1 to 0.4 s |
| Under 5 s, of a node that has just stalled writes | The same | 2.2 s, by the [lease back-off](../decisions/lease-backoff.md), which can grow to 8 s or a minute |
| 5 to 5.06 s | Up to 1.4 s, or about 3.5 s | The same |
| Longer | 1.1 to 1.4 s | The same |

## Open: a freeze of just over 5 s delays the rejoin

Each link measures the gap from its own last heartbeat, so only some links may show over 5 s. With three such links, `HasMissedTime` is true, and the voter ignores its peers.
`canReplaceRaftID` needs four, so the voter keeps its Raft ID until it is fenced, 2 s later. The test is `TestKnownIssueFreezeOfAboutMaxGapDelaysTheRejoin`.

The best fix is to count a voter in `canReplaceRaftID` that has run `MaxGap` less `maxAnchorError` more. That function decides only when the Raft ID is given up, but
a voter that gives it up without a quorum ends the chance of `confirm-disks`. The change therefore needs the seeds of six voters.
