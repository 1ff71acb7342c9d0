# After a restore, a former user's certificate acted as the name's new user

- **Found by:** an independent model tester of the connectors.
- **Symptom:** an entry was created after the backup, passed to another `externalId` and was deactivated. After the replay and the push, the former user's certificate was accepted.
- **Cause:** the replay created only the entry's last version, so the cluster recorded no reuse.
- **Fix:** a subject counts as released if its entry later passed to another person, so its next user is a reuse.
- **Cost:** the provider must create that user again, and the new user needs new credentials.
- **Tests:** `TestReplayRepeatsTheReuseOfAnEntryThatTheBackupLacks`.
