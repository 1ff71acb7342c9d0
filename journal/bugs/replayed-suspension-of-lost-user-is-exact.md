# A restore admitted a suspended user's other letter cases

- **Found by:** an independent model tester of the latest fixes.
- **Symptom:** a SCIM user is created or renamed after the backup, and an admin suspends it. After the restore and a complete replay, its lowercase certificate was accepted and got break-glass access, until the provider pushed that user.
- **Cause:** the replayed suspension finds no directory entry with that subject, so it is exact.
- **Fix:** the replay already created and deleted an inactive entry, which refuses every spelling, for a lost user that inherited an admin's suspension. `trackSuspensions` now also records a user that an admin suspended directly. Only format 4 is affected.
- **Cost:** two more writes for each such user. The deletion also removes the roles of every spelling, and the provider's push counts as a reuse of the name, even after a reinstatement. The person then needs new credentials and its roles again.
- **Tests:** `TestReplayRefusesEverySpellingOfALostUserThatWasSuspended`, and the case without a restored entry in `TestReplayDefersTheSuspensionOfAnotherSpellingOfTheRecoverySubject`.
