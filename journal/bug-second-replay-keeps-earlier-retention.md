# The replay of a longer export kept the shorter one's audit retention

- **Found by:** an independent model tester of the fixes to the replay.
- **Symptom:** the archive was governed by 2 hours instead of 400 days.
- **Cause:** the second run took the first one's write for an operator's later decision.
- **Fix:** the replay marks its own write by its reason.
- **Cost:** the export that is replayed last decides.
- **Test:** `TestReplayOfALongerExportRepeatsItsLaterRetention`.
