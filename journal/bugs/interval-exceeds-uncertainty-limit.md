# A decision interval exceeds `max_clock_uncertainty` (open)

- **Found by** the simulator, in a model's run of 35,075 seeds at eaa5ae4.
- **Symptom.** `TestSeeds` fails there with seed 2000101728, and with seed 2000102811 and `-groups`. The intervals are 580 ms and 2.08 s wide, and contain true time.
- **Cause.** In both, one voter was frozen for that long, and the other four had lost their baselines in reboots. Two of them took the frozen voter's as a [provisional](frozen-baselines-bind-reboots.md) one,
  so all three [covered](small-common-step.md) it. In the first seed, that ended when a third rebooted voter was heard.
- **Why it is open.** The three have the same memory, disks and messages as after a step of all witnesses by that amount, during which two of them were off (`TestTwoRebootsForgetNoStepWhileVotersAreMissing`).
  A narrow interval is wrong in one of the two runs. The only other choice is to refuse every check in both, although three voters are healthy. That was rejected on paper: the wide interval
  gives no wrong answer, and denies only within its width of a grant's start.
- **Test.** `TestKnownIssueFreezeOfTheLastVoterWithABaselineWidensIntervals`. The history checker keeps its limit, so a random seed can still fail in this way.
