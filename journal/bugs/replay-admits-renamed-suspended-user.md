# After a restore, a suspended and renamed user's token worked in another letter case

- **Found by:** an independent model tester of the fixes.
- **Symptom:** an admin suspended `JDoe`, and after the backup the provider renamed the active entry to `JSmith`. After the replay, a token for `jsmith` was accepted.
- **Cause:** an inherited suspension refuses every spelling, but the replay repeated only that of the exact subject.
- **Fix:** the replay treats the new name like that of a former user, unless the export shows its reinstatement.
- **Cost:** the user's next push counts as a reuse of that name, so it needs new credentials after a reinstatement.
- **Test:** `TestReplayRefusesEverySpellingOfARenamedSuspendedUser`.
