# After a restore, a person escaped an admin's suspension under a new name

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** SCIM created `jdoe` after the backup, and an admin suspended it. After the replay, `jsmith` with the same `externalId` was not suspended.
- **Cause:** the replay repeated the suspension without an entry that had the external ID.
- **Fix:** it creates and deletes such an entry for each lost user whose admin's suspension had not ended. Any suspension whose reason is not exactly `SCIM` counts as an admin's.
- **Cost:** two queries and two sequential writes for each such user. Its subject counts as reused from the replay on, instead of from the push.
- **Regression of the first version:** that entry counted as the record of a former user, so a longer export no longer refused the other spellings of its name. The tester's fuzzer found that.
- **Tests:** `TestReplayLetsAnAdminsSuspensionFollowALostUser`, `TestReplayOfALongerExportRefusesEverySpellingOfASuspendedUsersFormerName`.
