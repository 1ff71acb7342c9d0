# Faults of two host clocks ended a covered step

Found by an independent model tester of the clocks.

- **Symptom.** While a site was down and a step of 2 s was covered, the host clocks of two voters stepped. All five then followed the witnesses, and allowed a grant 1.6 s early.
- **Cause.** Each fault widened a baseline until it reached the witnesses, and two other voters cannot narrow one. With one voter left that saw the step, the others narrowed theirs to the witnesses.
- **Fix.** A common step stays in force, and keeps narrowing the baseline, for as long as the witnesses continue it by the counter.
- **Failed attempt.** Advancing the stepped time by the counter alone let one fast counter move a baseline ahead, in 1 of 200 seeds of `TestStepSeeds`. It advances by both timebases.
- **Cost.** None. A correction that a time daemon slews changes both timebases too, so it still needs `accept-time`.
- **Remains.** Faulty counters or restarts on those two voters, in addition to the step of all witnesses and the site's outage, have the old effect (`TestKnownIssueFastCountersEndACoveredStepWhileASiteIsDown`).
- **Test.** `TestStepsOfHostClocksEndNoCoveredStepWhileASiteIsDown` with a mutant.
