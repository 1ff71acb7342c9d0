# A brief step of a host clock stopped a cluster without one site

Found by an independent model tester of the clocks.

**Symptom.** With site a down, the host clock of b1 was 10 s ahead for 2 s. Checks and revokes failed until the site returned.

**Cause.** Two voters cannot refute a step, so after 1 s it counted as a silence of all peers, and no majority was left to restore the trust.

**Fix.** While only two other voters answer and neither shows a gap, the step stays pending for 30 s. A step back cancels it: a suspension that both timebases end up missing is a freeze.

**Cost.** After a lasting step in that state, `confirm-disks` is offered 30 s later. Such a step, and a timebase that runs so fast that it measures over `max_unconfirmed_outage` within two round trips,
still need it: they look like a suspension during which the two other machines resumed from images.

**Test.** `TestHostClockThatStepsAndReturnsCostsNoTrustWhileASiteIsDown`, with a mutant. `TestKnownIssueFastCounterWhileASiteIsDown` shows the rest.

**Review.** An independent model tester of this fix found that a step of 3.5 s now stopped service for 30 s instead of 1.5 s. The wait applies only to a step over 5 s,
which would end the trust (`TestSmallHostClockStepStopsServiceOnlyBrieflyWhileASiteIsDown`).

## A step back, and a restart during the step

An independent model tester found two gaps. The return of a clock that had first stepped *back* counted as a new step ahead, and a restart counted a pending step for good.

The timer now remembers a step back and discounts its return. That could hide a suspension, so it is forgotten 2 s after three other voters run, who can refute the return themselves.
A fixed lifetime of 30 s was the first idea, but it only moves the outage to longer steps. Both values are saved in the witness's page. The first version failed if the clock returned while the replica
was down for 8 s: the host timebase then showed no progress, and the peers took that for missed time. `TestEveryBriefHostClockStepCostsNoTrustWhileASiteIsDown` has the cases, with two mutants.
