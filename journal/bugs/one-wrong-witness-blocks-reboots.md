# One wrong witness blocked three voters after a power loss

Found by an independent model tester of the core. The [wait for a lost baseline](wait-for-lost-baseline-times-out.md) had caused it.

- **Symptom.** One witness was an hour behind when all five machines lost power. Three returned with correct witnesses, and refused every check until `accept-time`.
- **Cause.** The disk recorded any step of the local witness, so that voter waited for the missing two, and withheld its evidence.
- **Fix.** A step is not saved if three other voters' witnesses confirm the baseline. That finding lasts while voters fall silent, and ends when two report a step or no evidence.
- **Cost.** A voter whose own witness was already wrong does not record a common step that it cannot hear. That is a step during a reboot, if the other two rebooted voters were off.
- **Failed attempt.** Lease replies alone did not end the finding, because three witnesses that step ahead stop them. A step in a heartbeat now ends it too.
- **Remains.** If fewer than three other voters had evidence since the step, it may be a common one, so the wait applies. That voter's status names it, but `doctor` reports only the missing voters.
- **Test.** `TestStepOfOneWitnessBlocksNoVoterAfterAPowerLoss` and `TestStepOfOneWitnessHidesNoLaterStepOfAll`, with three mutants.
