# A restore lost the reuse of a SCIM name

- **Found by:** an independent model tester of the restore.
- **Symptom:** the provider's push activated the former user's entry for the new user, so the former user's certificate worked again.
- **Cause:** a reuse has no audit event, and the replay only deactivated the renamed entry, which kept its name.
- **Fix:** if the export gives the restored entry's subject to another entry, the replay deletes it. The push then creates a new entry, which is a reuse.
- **Cost:** the renamed user needs the push too.
- **Tests:** `TestReplayRepeatsChangesOfUsers`.
- **Review:** a new independent model tester found that a former user was forgotten if the backup lacked its entry, so the replay now creates and deletes one.
  It also found that any new external ID passed for a reuse. See `TestReplayRemembersAFormerUserThatTheBackupLacks` and the test before it.
