# A slow check ended a valid session early

Found by a model that read the manual, the journal and the tests.

- **Symptom.** A first check of 2.5 s gave `EXPIRED` 2 s before the expiry.
- **Cause.** The expiry was counted from the sending of the last check, and a better bound was discarded.
- **Fix.** An allow inherits the tighter bound of an earlier one, unless the answer shows that the local clock has stood still. A starting session takes the bound of its `Explain` also for the same grant.
- **Test.** `TestSlowRecheckDoesNotAdvanceTheDeadline`, `TestRecheckAdvancesTheDeadlineAfterTheClockStoodStill`
