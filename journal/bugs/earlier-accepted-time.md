# A finished acceptance admitted a later step

Found by an independent model tester of the clocks.

**Symptom.** 75 s after a correct `accept-time`, all witnesses stepped back by 40 s for 2 s. The cluster then refused the correct time.

**Cause.** The acceptance [never expired](accepted-time-never-expired.md), and a single local observation replaced the baseline, even one that was then rejected as below the floor.

**Fix.** An acceptance only admits witnesses. The first valid estimate, which needs three of them and the floor, replaces the baseline and ends the acceptance.

**Cost.** None.

**Test.** `TestEarlierAcceptedTimeAdmitsNoLaterStep`.

The tester's script passes once its set-up runs [`confirm-disks` before `accept-time`](accepted-time-resumes-images.md), and gives that a `--tolerance`.
