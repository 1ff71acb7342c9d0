# Two freezes and two reboots in a clock outage prolong credentials

Found by a model developer in the simulator. Open.

- **Symptom.** Two voters were frozen for 20 s in a clock outage, and two others then rebooted. The lower bound of all four fell 20 s behind true time.
- **Cause.** The rebooted voters inherit the second-highest lower bound of the three remaining baselines, which is a frozen one. The correct baseline then has no second voter.
- **Rejected.** Inheriting the highest would let one fast voter and one reboot put a baseline ahead of true time. Keeping the saved lower bound beside an inherited baseline would still lose the downtime, and an accepted time could not lower it on a voter without a witness.
- **Test.** `TestKnownIssueTwoFreezesAndTwoRebootsInAClockOutageProlongCredentials`.
