# Deleting an approver's former team voided the approval

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the approver had joined another team of the approving group first, but the last approval granted nothing.
- **Cause:** a group's deletion records no time in its memberships, so the gap seemed to start at 0.
- **Fix:** with the rule `GroupDeletionsKeepApprovals`, the order in the log decides. Still open: an approval keeps only its first path, so a second change of team looks like a gap. No fix of that was tried.
- **Tests:** `TestDeletionOfAFormerTeamVoidsAnApprovalOnlyAfterAGap`. `TestKnownIssueSecondChangeOfTeamVoidsAnApproval` is expected to fail.
