# A lost user that shared an external ID could not be offboarded

- **Found by:** an independent model tester of the replay.
- **Symptom:** `dana-admin` was created after the backup with the `externalId` of `dana`. After the recovery, its deletion got 404 and its access stayed.
- **Cause:** the replay took external IDs as unique, and skipped the user.
- **Fix:** only the ID, the subject and the name conflict.
- **Cost:** one write for each such user.
- **Tests:** `TestReplayRecreatesAUserThatSharesAnExternalID`.
