# Lowering the floor lost or changed deny rules

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after the clocks had run ahead and the floor was lowered, an unexpired deny rule was gone if any other rule had been put meanwhile. A remaining rule lacked the actions that its set had gained. A scheduled rule whose start the clocks had passed denied at once.
- **Cause:** a put deletes every rule that has expired by the floor, `AddSetActions` skips such rules, and the restore removed every start up to the wrong floor.
- **Fix:** `restoreDenyRules` rebuilds each rule that ends after the new floor from the stored rules and the security records, adds the actions of its sets, and drops the exemptions of deleted groups. It keeps a future start that was put before the last correct time. A step beyond the audit retention deletes those records, so from format 6 a put also saves the expired rules that it deletes, in a ring buffer of 8,192 slots (`ExpiredDenyRulesAreSaved`). Keeping them in the check index was rejected, because each would slow the checks of its pattern.
- **Cost:** format 6 stores up to 8,192 expired rules, and a put deletes at most 64. In format 5, a deleted rule whose put has left the audit log stays lost.
- **Test:** `TestLoweredFloorKeepsTheDenyRulesOfTrueTime`, `TestLoweredFloorRecoversDenyRulesWithoutAuditRecords` and `TestLoweredFloorKeepsARuleStartedThatWasPutUnderTheWrongTime`. `TestKnownIssueLoweredFloorOfFormat5LosesADenyRule` is expected to fail.
