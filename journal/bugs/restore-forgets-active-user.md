# After a restore, a new hire inherited from a user that the backup lacked

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** SCIM created `dana` after the backup, and she left during the outage. The deletion got 404, so her certificate and grants stayed valid, also after the next `dana` was created.
- **Cause:** the replay kept nothing of a lost user that was active at the export's end.
- **Fix:** in format 4, it creates that user again under its ID, unless its subject had a suspension, which makes the next user a reuse anyway.
  The entry is marked as incomplete, so a `POST` with the same subject and `externalId` takes it over instead of getting 409.
- **Cost:** one write for each such user. A new hire with that name gets 409 until the provider has offboarded the former one, as without a restore.
- **Remains:** a cluster that is still in format 2 or 3 during the replay behaves as before, because an earlier release would answer that `POST` with 409.
- **Tests:** `TestProviderCanOffboardAUserThatTheBackupLacks`, `TestReplayOfALongerExportOffboardsARecreatedUser`, `TestCreationTakesOverAUserThatAReplayRecreated`;
  `TestKnownIssueReplayInFormat3ForgetsAnActiveUser` is expected to fail.
