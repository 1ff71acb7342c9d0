# After a restore, Terraform did not end a membership that it had shortened

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** The restore brought the longer record back. After the declared end, neither a plan nor `destroy` removed it.
- **Cause.** The resource remembered only its last record's ID.
- **Fix.** It remembers each of them.
- **Test.** `TestEndedMembershipOwnsEachOfItsRecords`.
