# A second replay left a placeholder user that blocked its name

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** the first `replay-audit` failed after a downgrade or without a clock. After the second, the provider got 409 for a former user's name.
- **Cause:** the replay creates and deletes an entry for each lost former user. The creation failed temporarily and the deletion ran, so the SDK did not send the creation again. The next run sent it, and skipped the deletion.
- **Fix:** the deletions go into a later batch, and one is sent whenever its entry exists or is about to.
- **Cost:** one more batch. A run without a clock still fails, and the next one completes it.
- **Test:** `TestReplayAfterAClockFailureLeavesNoEntryOfAFormerUser`.
