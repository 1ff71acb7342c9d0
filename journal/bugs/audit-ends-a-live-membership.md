# The audit log listed the end of a live membership

- **Found by** a model that tested the changes after version 0.5.0. No release has the bug.
- **Symptom.** One batch deleted a group, reused its name and added a member. The log listed that membership as ended by the deletion, and an inherited search omitted the new group's grants.
- **Cause.** A log entry has several audit records. The cascade resolver knew only which grants and memberships the removal's own record created later.
- **Fix.** The resolver traverses all records of a log entry together.
- **Test.** `TestRemovalEndsNothingThatALaterRecordOfItsEntryCreates`.
