# After two replays, a renamed and deactivated user's token worked in another letter case

- **Found by:** an independent model tester of the fixes.
- **Symptom:** `JDoe` became `JSmith`, and a new hire got `JDoe`. A shorter export ended there, and `JSmith` was then deactivated. After the replays of both exports, a token for `jsmith` was accepted.
- **Cause:** the first run deleted the restored entry. The second refused the spellings of a new name only for an entry that it found.
- **Fix:** it also refuses them if the entry is absent, unless a user has had that name since the loss.
- **Test:** `TestReplayRefusesEverySpellingOfARenamedUserThatAnEarlierRunDeleted`.
