# An interrupted replay left an entry that refused the push

- **Found by:** the fuzzer of an independent model tester of the operator's tools.
- **Symptom:** `replay-audit` was killed between creating and deleting the entry of a renamed inactive user. The next run succeeded, but the push of that name got 409.
- **Cause:** the next run took the creation as proof that the former user was recorded.
- **Fix:** it looks for such an entry under every subject that has had a user since the loss.
- **Cost:** one query for each 1,000 of those subjects.
- **Test:** `TestReplayDeletesTheEntryOfAFormerUserThatAnInterruptedRunLeft`.
