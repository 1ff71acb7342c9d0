# Checks stop after a freeze of all machines, or without time servers

Found by a model that read the manual, the journal and the tests.

- **Symptom.** After a freeze of all five machines for over 5 s, or about 7 minutes without time servers, all checks are refused. `grantd status` did not say what the nodes wait for.
- **Cause.** The refusals are correct. After a freeze of 10 s, every timebase, message and witness is the same as after a wrong step of 10 s, so serving one would end grants early in the other. Without time servers, the witnesses' own error bound exceeds `max_clock_uncertainty`, and a narrower interval would be a guess. The defect was the empty `waiting_for`.
- **Fix.** The status names the wait and the commands, as `doctor` did.
- **Cost.** None.
- **Rejected.** Covering a step of any size would hold the floor back, and make every grant that ends within the step uncertain. That is no service for grants of 15 minutes after a step of an hour.
- **Test.** `TestStatusNamesTheWayOutOfAClockRefusal` requires the same refusal for the freeze and the step, and that revokes continue.
