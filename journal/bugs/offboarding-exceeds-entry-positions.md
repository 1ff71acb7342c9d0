# An offboarding at the end of a full log entry panicked

Found by a model that read the code. It was shown on the state machine, not on processes.

- **Symptom.** Apply panicked with "position 65536 is out of range", as it would on every replica and at each restart.
- **Cause.** Each spelling of an offboarded subject takes a position in the entry as the ID of its revocation. A write was admitted with 16 positions left, and there can be 25 spellings. Derived writes can fill an entry that far.
- **Fix.** From format 4, a write needs 64 free positions, and otherwise gets the retryable `OVERLOADED`.
- **Test.** `TestOffboardingOfManySpellingsDoesNotExceedThePositionsOfItsEntry`
