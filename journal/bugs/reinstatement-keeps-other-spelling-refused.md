# After a restore, a user whose name changed in letter case stayed locked out

- **Found by:** an independent model tester of the tools and connectors.
- **Symptom:** `JSmith` became `jsmith` after the backup. After the replay, the push and the reinstatement, its token was refused and it lacked its groups.
- **Cause:** the replay's deactivation refuses every spelling. An activation ends that only if the subject is not suspended, and the later reinstatement did not end it.
- **Fix:** the reinstatement of an active user's subject ends it too. The old spelling stays suspended.
- **Test:** `TestReinstatementAfterAReplayAdmitsAUserWhoseNameChangedInLetterCase`.
