# One fast voter ended credentials early on all five

Found by an independent model tester of the fixes. [Sharing the lower bound](lower-bound-is-not-shared.md) had caused it.

- **Symptom.** After five reboots in a clock outage, both timebases of one voter ran at three times the real rate. The others refused a valid admin certificate until the outage ended.
- **Cause.** A replica adopted the highest lower bound of any voter.
- **Fix.** One voter's bound counts only as far as its first reply, the local timebases and its steps of over 1 s explain. The rest takes two voters.
- **Rejected.** Always requiring two voters would revive expired credentials when four were down or frozen, and the fifth has the only correct bound.
- **Cost.** A replica whose timebases are both slow needs two correct voters to keep up.
- **Remains.** A replica that restarts, or does not hear the fast voter for a while, cannot tell the lead from its own downtime or freeze. It adopts the lead, and so becomes the second voter. Refusing a valid credential is the safer error. [A later fix](very-fast-voter-expires-credentials.md) covers high rates and most interruptions.
- **Test.** `TestOneFastVoterRaisesNoOtherLowerBound`, `TestOneVoterCorrectsTheLowerBoundsOfFour` and `TestTwoVotersCorrectTheLowerBoundOfASlowVoter`, each with a mutant. `TestKnownIssueRestartSpreadsTheLowerBoundOfAFastVoter` shows the rest.
