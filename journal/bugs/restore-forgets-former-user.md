# After a restore, a former user's certificate acted as the new user

Found by an independent model tester of the SCIM fixes.

- **Symptom.** The user had been created and deleted after the backup, and the name's reuse was not detected.
- **Cause.** The replayed suspension was its only trace, and [format 4's suspensions](scim-first-provisioning-counts-as-reuse.md) no longer counted as one.
- **Fix.** A suspension during a quarantine counts.
- **Test.** `TestReplayedSuspensionIsATraceOfAFormerUser`
