# Restarts during a clock outage lost the baseline

Found by an independent model tester of the clocks.

**Symptom.** While no witness signed, the witnesses were restarted, and later three replicas. A step of 2 h was then committed.

**Cause.** The baseline was saved and loaded only with an observation, so the saved one kept the boot ID of the former witness.

**Fix.** It is tied to the boot ID and the counter of the attached page, and saved at once when that changes. A rebooted replica also inherits from two voters, if they are all that reply.

**Cost.** One more sync after a restart of the witness. A restart of both processes at once still counts as a reboot.

**Other attempts.** Never starting a baseline that two voters contradict was rejected: two frozen machines would lock out three rebooted ones (`TestFrozenBaselinesBindNoRebootedMachine`).

**Test.** `TestRestartsDuringAClockOutageLoseNoBaseline`.
