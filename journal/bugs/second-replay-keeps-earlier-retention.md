# The replay of a longer export kept the shorter one's audit retention

- **Found by:** an independent model tester of the fixes to the replay.
- **Symptom:** the archive was governed by 2 hours instead of 400 days.
- **Cause:** the second run took the first one's write for an operator's later decision.
- **Fix:** the reason of the replay's write names the lost record. A first version omitted that, so a shorter export then undid a longer one's retention.
- **Cost:** none.
- **Test:** `TestReplayOfALongerExportRepeatsItsLaterRetention`, `TestReplayOfAShorterExportKeepsTheLaterRetention`.
