# Deleting an approver's former team voided the approval

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the approver had joined another team of the approving group first, but the last approval granted nothing.
- **Cause:** a group's deletion records no time in its memberships, so the gap seemed to start at 0.
- **Fix:** with the rule `GroupDeletionsKeepApprovals`, the order in the log decides.
- **Siblings:** an approval kept only its first path, so a second change of team, the purge of the first membership, or a move in one atomic batch looked like a gap. With the rule `ApprovalsFollowTheirApprovers`, a pending request also depends on its approvers' paths, and a removal moves the approval to the remaining one.
- **Remains:** no write accompanies an expiry, so the approval keeps the expired path, and a later change of team looks like a gap. A fix needs a dependency on each path that the approver gains, and none was tried. `TestKnownIssueChangeOfTeamAfterAnExpiryVoidsAnApproval` is expected to fail.
- **Cost:** an approval through a stored group that is not the last rewrites two shards of dependencies for each membership. It shares the limit of about 1,000 with the requests of that group, beyond which it keeps its first path.
- **Tests:** `TestDeletionOfAFormerTeamVoidsAnApprovalOnlyAfterAGap`. `TestApprovalCountsWhileItsApproverStaysInTheGroup`.
