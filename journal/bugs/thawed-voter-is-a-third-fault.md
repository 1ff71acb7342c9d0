# Rolling freezes stopped six voters for 7 s

- **Symptom.** In two of three runs of `polaris-vm --faults rolling-freezes --duration 120s`, all sites refused checks for 6.8 s, from the freeze of a1 and b1 on.
  That freeze directly followed one of b2 for 5 s.
- **Cause.** Three voters were faulty. A voter that has missed over 5 s may be a memory image, so it rejoins under a new Raft ID. Until it notices that gap,
  it reports its readiness from before the freeze. The benchmark took that for the recovery, and froze two more voters. Their thaw made three voters without a Raft ID,
  so a cold start of about 1 s followed. No reduction took part, because one needs four working voters.
- **Evidence.** The simulator has an outage of 6.4 s with that overlap, and none without it. On real processes, a request for the status that is in the socket at the thaw
  got `ready` under the old Raft ID. The logs of the two runs were not examined.
- **Fix.** The status, `/readyz`, the gRPC health check and the metrics take the proof that a check would take: a lease, a confirmation or a quorum round.
  Without one in 1 s, they report `NO_QUORUM`. That exceeds the 800 ms at which an old lease already ended the readiness, so load makes it fail no sooner.
- **Rejected.** A frozen machine's timebases show no gap, so no rule about the age of a reply can work. A wait in the benchmark would have hidden the bug from it, but not from an operator's automation.
- **Cost.** Under `may-freeze` without confirmers, each of those calls takes a round trip between sites. `recover accept-time` there compares the witnesses with a reference that is wider by that round trip.
  The heartbeats of SDK streams and the gRPC health watch are unchanged, because they follow the replica's state continuously.
- **Result.** One run of the benchmark with 5,000 grants and 600 checks/s had no outage over 0.3 s. A run of the earlier code beside it, on the same four overloaded cores, had none either, so the pair does not show the fix.
  The test on real processes does. In 200 simulated freezes of 4.9 to 5.1 s, no voter became unready again after its first successful probe.
- **Tests.** `TestThawedVoterIsNotReadyBeforeItsRejoin` on real processes, `TestThawedVoterReportsReadinessOnlyAfterItsRejoin` with a mutant, and `TestNoReportIsReadyWithoutAConfirmation`.
  `TestTwoFreezesDuringARejoinStopServiceUntilTheyEnd` has the outage itself.

## How long a thaw takes

These times are from the simulator, with six voters, one confirmer, and witnesses that are right from the thaw on. A site of two takes quorum rounds
during the whole freeze of either replica, and then until both have leases.

| Freeze | Ready after | The site confirms again after |
|---|---|---|
| Under 5 s | 0.1 to 0.4 s | 0.1 to 0.4 s |
| Under 5 s, of a node that has just stalled writes | The same | 2.2 s, by the [lease back-off](../decisions/lease-backoff.md), which can grow to 8 s or a minute |
| Longer | 1.1 to 1.4 s | The same |

## A freeze of just over 5 s delayed the rejoin

Each link measures the gap from its own last heartbeat, so only some links may show over 5 s. With three such links, `HasMissedTime` is true, and the voter ignores its peers.
`canReplaceRaftID` needed four, so the voter kept its Raft ID until it was fenced, 2 s later.

That function now counts each voter that has run 4.5 s more, which is `MaxGap` less `maxAnchorError`. It decides only when the Raft ID is given up, and such a voter has run without this one too.
In the 200 freezes above, 15 rejoins took 3.4 to 3.9 s before, and none over 1.6 s afterwards. The test is `TestFreezeOfAboutMaxGapDelaysNoRejoin`, with a mutant.
