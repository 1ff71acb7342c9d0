# After a restore, a renamed and deactivated user's token worked in another letter case

- **Found by:** an independent model tester of the fixes.
- **Symptom:** after the backup, `JDoe` became `JSmith` and was deactivated. After the replay, a token for `jsmith` was accepted.
- **Cause:** the replay deactivated the restored entry under its old name. The new name got only the suspension of its exact subject.
- **Fix:** the replay treats the new name like that of a former user, which refuses every spelling.
- **Cost:** the user's next push counts as a reuse of that name, so it needs new credentials if it is reactivated.
- **Test:** `TestReplayRefusesEverySpellingOfARenamedInactiveUser`.
