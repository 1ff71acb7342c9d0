# One slow disk made every cold start time out

- **Found by:** an independent model tester of the core.
- **Symptom:** with syncs of 2 s on one voter, attempts followed each other without end.
- **Cause:** an attempt had a fixed 3 s, and each needed new syncs.
- **Fix:** the time during which a voter syncs for the attempt does not count.
- **Cost:** none.
- **Tests:** `TestColdStartOutlastsOneFault`, with a mutant.
