# A restore deleted the archive by the backup's retention

Found by an independent model tester of the operator's tools.

- **Symptom.** The retention was raised after the backup. The restored voters deleted every segment beyond the earlier retention before the operator could act.
- **Cause.** The archive applied a retention that the data loss had undone, and the replay skipped that write because it decides no access.
- **Fix.** Nothing expires during the quarantine. The replay repeats each lost bound, unless it was set since.
- **Cost.** The archive grows until `accept-grants`, within its budget.
- **Test.** `TestLoweredFloorExpiresNoEarlierRecord`, `TestReplayRepeatsTheLastAuditRetentionUnlessOneWasSetSince`
