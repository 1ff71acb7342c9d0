# Faults of two host clocks ended a covered step

Found by an independent model tester of the clocks.

- **Symptom.** While a site was down and a step of 2 s was covered, the host clocks of two voters stepped. All five then followed the witnesses, and allowed a grant 1.6 s early.
- **Cause.** Each fault widened a baseline until it reached the witnesses, and two other voters cannot narrow one. With one voter left that saw the step, the others narrowed theirs to the witnesses.
- **Fix.** A common step stays in force, and keeps narrowing the baseline, for as long as the witnesses continue it by the counter.
- **Failed attempt.** Advancing the stepped time by the counter alone let one fast counter move a baseline ahead, in 1 of 200 seeds of `TestStepSeeds`. It advances by both timebases.
- **Cost.** None. A correction that a time daemon slews changes both timebases too, so it still needs `accept-time`.
- **Remains.** Faulty counters or restarts on those two voters, in addition to the step of all witnesses and the site's outage, have the old effect (`TestKnownIssueFastCountersEndACoveredStepWhileASiteIsDown`).
- **Test.** `TestStepsOfHostClocksEndNoCoveredStepWhileASiteIsDown` with a mutant.

## Faulty counters and restarts

A replica now keeps the offset of a common step, and saves it with its baseline. The step stays in force while one other voter still sees it, and the witnesses' time plus that offset
lies in the baseline. A faulty timebase widens a baseline but never excludes true time, so it cannot refute the step.

- **Rejected.** Recording the step in the log. It changes apply, and adds only the case of a lost disk, where the replica inherits the baseline of the voter that sees the step anyway.
- **Wrong guess.** The first version needed no other voter. By reading, a step of about 100 ms could then never be refuted, and intervals would have widened without end after it was undone.
- **Cost.** Until the site returns or the time is accepted, intervals also cover the error of the faulty counters.
- **Remains.** Faulty counters on all three running voters leave no correct reference.
- **Test.** `TestFaultyCountersEndNoCoveredStepWhileASiteIsDown`, with two mutants.
