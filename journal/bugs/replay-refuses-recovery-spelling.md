# A replay locked out the recovery certificate through another letter case

- **Found by:** an independent model tester of the latest fixes.
- **Symptom:** with a recovery certificate for `user:alice`, `replay-audit` suspended SCIM's `user:Alice` and exited with 0. No certificate could then run `accept-grants`.
- **Cause:** the replay compares subjects exactly with the recovery subject, but the suspension covers every letter case. So do a deactivation, a deletion and a rename.
- **Fix:** during a quarantine, the state machine refuses such a write, because only it knows whether the write covers other spellings. The replay reports the refusal, and repeats the write when it is run again after `accept-grants`.
- **Cost:** that second run, as for the exact subject. The refusal belongs to format 4.
- **Test:** `TestReplayDefersTheSuspensionOfAnotherSpellingOfTheRecoverySubject`. It checks that the second run suspends the subject, but not the writes after that one.
