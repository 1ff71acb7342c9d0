# With failed witnesses, the reported fault tolerance was wrong

- **Found by** a model that tested version 0.5.0.
- **Symptom.** With three of six witnesses stopped, the cluster served and tolerated no failure. `doctor` said that no voter serves, and the status and the metric said 2.
- **Cause.** `doctor` required a quorum of voters with clocks, although the time needs only three. The status ignored the clocks.
- **Fix.** Both count votes and witnesses separately, and report the smaller margin.
- **Tests.** `TestToleratedFailuresFollowTheMembership` and `TestFaultyWitnessesLowerTheToleratedFailuresInTheStatus`.
