# After five reboots in a clock outage, one node revived an expired credential

Found by an independent model tester of the core.

- **Symptom.** A node whose disk was then replaced, whose replica was stopped or whose host clock froze accepted an admin certificate that the other four refused as expired.
- **Cause.** The [lower bound that outlasts a reboot](reboots-revive-expired-credential.md) was local. Voters exchanged only baselines, and none had one.
- **Fix.** A replica without a baseline sends its lower bound in lease replies, and adopts a voter's if that is higher. Earlier releases skip the field.
- **Cost.** One voter whose timebases are both fast [can end credentials early](fast-voter-expires-credentials.md) on the nodes without a baseline, until they have one again.
- **Test.** `TestVotersShareTheLowerBoundAfterRebootsInAClockOutage`, with a mutant.
