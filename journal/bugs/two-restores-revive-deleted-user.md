# After two restores, a deleted user was active again, and a new hire inherited its role

- **Found by:** an independent model tester of the fixes.
- **Symptom:** a user was created between two backups. After the restore of the older one, the push created it under another ID, and the provider deleted it. After the restore of the newer one, its entry was active and its token worked.
- **Cause:** the replay matched users only by entry ID.
- **Fix:** a user that the cluster wrote after the fork, and whose ID the export lacks, is matched by its subject. The replay deletes it if that subject was released, and deactivates it after a deactivation.
- **Cost:** a rename in the export also deletes such an entry, with its roles.
- **Sibling:** with subjects from `externalId`, such an entry kept its former `userName`, so a push could give it to a new hire. It now gets the last name of the export's user that has its subject.
- **Tests:** `TestReplayOffboardsAUserThatWasRecreatedUnderAnotherID`, `TestReplayKeepsTheSuccessorOfAFormerUserThatAnotherReplayRecorded`, `TestReplayRenamesAUserThatWasRecreatedUnderAnotherID`, `TestNoEntryKeepsAFormerNameAfterTwoRestores`.
