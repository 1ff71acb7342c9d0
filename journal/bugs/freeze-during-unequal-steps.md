# A freeze during unequal steps back loses true time

**Found by** a model, in 1 of 150 random runs of the clock tracker. **This bug is open**, and no fix was attempted. It was not shown on real processes.

**Symptom.** Three witnesses had stepped back by 475 to 685 ms, and the baselines had lost short freezes since. One of those voters then froze for 130 ms while a voter with a correct witness was down. Its interval afterwards ended about 100 ms before true time.

**Cause.** It is not established. The loss matches the freeze, which suggests that the voter takes it for a partial correction, and that the others confirm it. The code of b27bc1c5 fails alike.

**Test.** `TestKnownIssueFreezeDuringUnequalStepsLosesTrueTime` is expected to fail.
