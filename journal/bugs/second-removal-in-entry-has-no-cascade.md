# The second removal of a target in one log entry had no ends by cascade

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** past lookups listed a delegate after a batch had removed its delegator for two owners, and a member that was added between two
  revocations.
- **Cause:** each target was resolved once, without its membership IDs, and its ends were attached to the first removal, before the creation.
- **Fix:** an end belongs to the first removal after its record's creation. A repeated removal examines only the records of its own entry.
- **Test:** `TestPastLookupAppliesTheSecondRemovalOfAMemberInOneEntry`, `TestPastLookupAppliesTheSecondRevocationOfASubjectInOneEntry`.
