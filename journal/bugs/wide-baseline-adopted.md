# One faulty timebase disabled the step limits of all voters

Found by an independent model tester of the check plane.

**Symptom.** With one frozen witness, the other four followed a step back of 10 s. With one fast host clock, a step of 2 h moved the floor.

**Cause.** A faulty timebase widens a baseline without limit, and any voter's baseline that admitted the local witness replaced the local one.

**Fix.** One invariant, in `internal/protocol/clock/baseline.go`: no witness moves a baseline. Another voter's baseline moves it only if the two are disjoint, and only to its near end,
so its width admits nothing. A move back takes three voters, because a freeze leaves a baseline behind and never ahead. Bounds that other voters imply narrow a wide baseline,
and a rebooted replica inherits those bounds instead of the last reply's.

**Cost.** After a reboot, a replica offers no evidence until it has inherited a baseline or waited 200 ms. Three voters that each have a faulty timebase and a matching wrong witness
can still agree on a wrong time, and so can one whose two timebases both gain what the witnesses step: that is what a freeze of the other four looks like.

**Other attempts.** Two voters at first sufficed to lower the upper bound, so two frozen machines cut true time out of a correct wide baseline. That now takes three.

**Test.** `TestNoFaultOfTwoVotersDisablesTheStepLimits` with a mutant, and `TestStepSeeds`, which steps three to five witnesses among faults and restarts.
