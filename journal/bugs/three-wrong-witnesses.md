# Three witnesses agree on a wrong time (partly fixed)

Found by a model that audited the project's documents and history.

**Symptom.** A step during a reboot of three or more machines looks like a long outage. `confirm-disks` then let the cluster commit the wrong time.

**Cause.** No node has measured the elapsed time, and the command did not use the operator's clock.

**Fix.** `confirm-disks` fails if three voters' witnesses are over 10 s from the operator's clock, or from `--time`.

**Cost.** An operator whose own clock is wrong must pass `--time`. A slow drift, and a step during reboots that need no operator, remain: all inputs then equal those of a correct run.

**Test.** `TestThreeWitnessesFarFromTheOperatorsClockAreRefused`. `TestKnownIssueWitnessesStepDuringARebootOfAllMachines` shows the rest.
