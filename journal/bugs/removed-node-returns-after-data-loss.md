# A removed node returned after a data loss

- **Found by:** the manual had admitted it, and an independent model tester of the restore reproduced it.
- **Symptom:** a removed check replica rejoined, and received later grants.
- **Cause:** changes of nodes were not replayed.
- **Fix:** the replay removes each check replica that the export removes, or whose key it retires. [A later fix](retired-voter-key-after-data-loss.md) repeats the change of a voter too.
- **Cost:** a voter that a restore gave fresh keys is reported too, if the export changed it.
- **Tests:** `TestReplayRemovesANodeAndReportsAVoterWithRetiredKeys`.
