# A small step of three of five witnesses, or of three or four of six, stopped every node

- **Found by** a model that tested version 0.5.0.
- **Symptom.** After a step of 1 s, the stepped nodes answered `CLOCK_UNCERTAIN` and the others `CLOCK_DISAGREEMENT`, and no node adopted an accepted time.
- **Cause.** The correct witnesses widened the interval to both times before the baseline did, and only the baseline's part was exempt from `max_clock_uncertainty`. With three of six, the quorum interval had a negative width.
- **Fix.** The limit now bounds the hull of the local and the quorum interval alone. An accepted time overrules witnesses that are too far from it to be covered.
  With three of six, each node counts its own half and covers the other, if two other voters contradict their baselines. It adopts no accepted time then, because the halves would still disagree.
- **Rejected.** Using the half that agrees with the baseline. After freezes, that can be the wrong half.
- **Tests.** `TestEveryStepOfThreeOrMoreWitnessesStaysCovered`, with two mutants for this bug, `TestStepOfSomeSitesWitnessesStopsNoService` and `TestAcceptedTimeEndsAStepOfThreeWitnesses`.
