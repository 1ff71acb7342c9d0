# Three voters that froze together ended the cover of a step back

- **Found by** a model, as the remainder of [an earlier fix](freezes-end-covered-step-back.md).
- **Symptom.** Their intervals lagged true time by the size of the step, so they could allow an expired grant.
- **Cause.** While they hear no other voter, they observe the same as after a correction, and a correction took effect after 1 s unless two voters refuted it.
- **Fix.** A correction stays pending until every other voter has replied without the step, or until enough voters report that theirs has ended (`confirmCorrection`).
  The upper bound covers the step meanwhile. A restart loads the pending correction, a reboot inherits it, and a further jump back adds to it.
- **Cost.** While a voter is down, a real correction ends the cover only with `accept-time`. Until then, checks within the size of the step before an expiry are uncertain, and `doctor` reports `step_unconfirmed`. Repeated steps [add up](corrected-steps-add-up.md).
- **Remains.** If every voter that has not rebooted since was frozen at once, no clock has measured the freeze. Such a freeze equals a correction in every input.
- **Tests.** `TestJointFreezeEndsNoCoverOfABackwardStep`, `TestCorrectionWaitsForMissingVotersOrAnAcceptance` and a mutant.
