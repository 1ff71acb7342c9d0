# The simulator's bound on the width of an interval ignored lost baselines

- **Found by** the simulator, in a model's run of 35,075 seeds at eaa5ae4. A model that reviewed version 0.5.0 traced seed 9 and seed 6,042,008,416, and described the corrected bound.
- **Symptom.** `TestSeeds` failed with intervals of 0.6 to 3 s that contained true time. An [election rule](dead-candidate-delays-election.md) was switched off for five voters only to keep seed 9 from failing in this way.
- **Cause.** In those runs, every voter had either been frozen or lost its baseline in a reboot or with its disk. The voters then [cover](small-common-step.md) the best remaining baseline.
  They have the same memory, disks and messages as after a step of all witnesses by that amount (`TestTwoRebootsForgetNoStepWhileVotersAreMissing`), so a narrow interval is wrong in one of the two runs.
  The product was right, and the checker's constant limit of 500 ms contradicted the guarantees.
- **Fix.** The simulator computes each machine's **baseline lag** from the injected faults, and never from the product's estimate. The lag grows while both timebases are stopped, and a reboot or a lost disk makes it unknown.
  A lease reply with a baseline carries its sender's lag, which a running receiver takes if its own is unknown or larger. An interval may be as wide as 500 ms plus the deciding machine's lag.
  Its upper bound gets no allowance, and it must contain true time. One reply of a voter that never froze thus restores the limit of 500 ms.
  The manual now says that `max_clock_uncertainty` does not count a covered step, and names `accept-time` as the remedy. Starting more rebooted voters does not help once three baselines lag.
- **Rejected.** Refusing every check in both runs, although three voters are healthy. The wide interval gives no wrong answer.
- **Tests.** `TestFreezeOfTheLastVoterWithABaselineWidensIntervalsByItsDuration`, `TestAcceptedTimeEndsTheLagOfThreeFreezesAndTwoReboots`, `TestReplyOfAVoterThatNeverFrozeEndsTheLag` and `TestBaselineLagWidensOnlyTheLowerBound`.

The allowance for a lagging baseline ends at 5 s, the longest freeze that the guarantees cover with a wider interval. `TestBaselineLagWidensOnlyTheLowerBound` requires that.
