# Two stepped witnesses stop revokes while a voter is missing

Found by a model that read the manual, the journal and the tests.

- **Symptom.** With one voter down, the witnesses of two others step over 5 s ahead. Revokes fail until the step is undone, the voter returns, or the disks are confirmed.
- **Cause.** A voter whose witness has stepped ahead ignores its peers until three voters without such a step show no gap.
- **Rejected.** Letting two such voters suffice ends the outage. It also forks the log and loses a revoke in `TestTwoImagesFormNoMajorityWithAFrozenSite`, which is within the fault model. There the two without a step are memory images, the two with one were frozen and have the right time, and the missing voter has the revoke. All four have the same inputs in both cases, so no rule can serve only the first.
- **Remains.** The bug is open. A VMClock device excludes the second case, and so avoids the outage.
- **Test.** `TestKnownIssueTwoStepsStopRevokesWhileAVoterIsMissing`.

The tester's script showed the outage in 6 of 8 runs, so one pass of it proves nothing.
