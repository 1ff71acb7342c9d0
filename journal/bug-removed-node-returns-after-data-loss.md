# A removed node returned after a data loss

- **Found by:** the manual had admitted it, and an independent model tester of the restore reproduced it.
- **Symptom:** a removed check replica rejoined, and received later grants.
- **Cause:** changes of nodes were not replayed.
- **Fix:** the replay removes each check replica that the export removes, or whose key it retires. For a voter with such a key it fails until the operator has
  given it new ones.
- **Cost:** a voter that a restore gave fresh keys is reported too, if the export changed it.
- **Rejected:** repeating a voter's `put_node`. A restored machine can be running with the old key, so that could end the quorum.
- **Tests:** `TestReplayRemovesANodeAndReportsAVoterWithRetiredKeys`.
