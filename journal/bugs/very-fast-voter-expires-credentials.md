# A very fast voter ended credentials early on all five

Found by an independent model tester of the clocks. The [limit on one fast voter](fast-voter-expires-credentials.md) had missed it.

- **Symptom.** After five reboots in a clock outage, both timebases of one voter ran at 50 times the real rate. All voters refused a valid certificate.
- **Cause.** Each reply gained over 1 s, and so counted as a step, as after a freeze of the receiver. On real processes, the fast voter also stopped replying, and its whole lead arrived as one step after its repair.
- **Fix.** Only the first of consecutive steps counts at once. Up to three more count after 100 ms without a gain. A step after a second without replies does not count if the voter was gaining before. Two voters that agree still count at once, so two faulty voters can prolong no credential through this rule.
- **Failed attempt.** The rule for consecutive steps alone passed in the simulator, whose fast voter keeps replying, and failed on real processes.
- **Cost.** If only one voter has the correct bound, the others miss a freeze that directly follows another and interrupts the link, and all but the first of five or more consecutive freezes.
- **Remains.** The first step looks like a freeze of the other four, and ignoring it would revive expired credentials. It is about 2.5 s at a rate of 50, but the whole lead if the replies stop before one shows a gain. A restart still spreads the lead.
- **Test.** `TestOneFastVoterRaisesOtherLowerBoundsByAtMostOneStep` and `TestInterruptedLinkSpreadsNoLeadOfAFastVoter`, with mutants, `TestShortSeriesOfStepsCountsInFull` and `TestFrequentRepliesEndNoSeriesOfSteps`. `TestKnownIssueFirstStepOfAFastVoterSpreads` shows the rest.
