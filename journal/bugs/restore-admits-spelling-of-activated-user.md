# After a restore, another spelling of a suspended user was accepted

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** an admin suspended `JDoe`, and the provider deactivated it, renamed it to `JSmith` and activated it. After the replay, the certificate of `jsmith` worked until the push.
- **Cause:** the replay recognized only an active user that inherited a suspension. An activation during an admin's suspension also leaves all spellings refused.
- **Fix:** it treats both alike, with or without a rename.
- **Cost:** the push of such a user counts as a reuse.
- **Test:** `TestReplayRefusesEverySpellingOfASuspendedUserThatWasActivated`.
