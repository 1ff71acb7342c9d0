# After a freeze, a baseline that stays behind can widen decision intervals

**Open.** A model found both cases with the [simulator's seeds](../measurements/seeds-of-0.6.0.md), and traced each voter's baseline through them.
A replica covers a baseline that is behind its witness, because a step of all witnesses looks the same. The covered part does not count toward `max_clock_uncertainty`.
Both seeds were run again without the check of the width: every interval contained true time, and no decision was wrong.

## The only correct baseline was not saved

- **Symptom.** In seed 71,001,140, three voters decided with intervals of about 2.7 s for under a second.
- **Cause.** b1 was frozen, and a2 and c1 rebooted in turn. a2 got a correct baseline from c1 in between, but a replica saves its baseline only once a second, and a2 was killed before that.
  The only baseline left was that of b1, which was behind by its freeze. The intervals became narrow when a1 returned with an empty disk and took its time from the witnesses.
- **The documented limit is narrower.** It names voters that rebooted before they heard a running one, and so does the simulator's allowance in `baseline_lag.go`. a2 had heard one.
- **Test.** `TestKnownIssueUnsavedBaselineLeavesOnlyThatOfAFrozenVoter` is expected to fail. Its interval is 2.2 s wide.

## Distant voters do not repair a small lag

- **Symptom.** In seed 5,071,002,027, at round trips of 400 ms, both voters of one site decided with intervals of about 600 ms. The seed fails alike at d8b82177.
- **Cause.** After a freeze of 6 s, a2 was left with a baseline whose upper bound was about 15 ms behind true time, and a1 inherited it after the loss of its disk.
  A baseline is replaced only by one that is wholly ahead of it, and those from other sites are widened by the round trip. The two therefore covered their baselines beside a quorum interval that was already 400 ms wide.
  That ends when the drift bound has widened the baseline up to true time, or when a nearby voter with a correct baseline replies.
- **Test.** `TestKnownIssueDistantVotersDoNotRepairABaselineThatIsSlightlyBehind` is expected to fail. One freeze of 300 ms gives 603 ms while the other voter of the site is down.
  `TestKnownIssueShortFreezeOfADistantSiteRaisesTheLimitOfTheWidth` has the same cause.

**No fix was tried,** because the seeds of this release had started. Saving a new baseline at once would shorten the first case's window to one write to the disk.
The second case needs a bound on the time that is tighter than a round trip, or a refusal in place of the wider interval.
