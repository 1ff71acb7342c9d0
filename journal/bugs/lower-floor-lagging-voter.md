# Lowering the floor failed on a voter that had been down

- **Found by:** an independent model tester of restores.
- **Symptom:** `backup restore` refused the last correct time, with all five nodes stopped.
- **Cause:** that voter's floor was already before it.
- **Fix:** the restore leaves such a floor, and says so.
- **Cost:** none.
- **Tests:** `TestRestoreLowersOnlyAFloorAfterTheLastCorrectTime`.
