# The removal of an owner's membership detached a pending request

- **Found by:** a model that tested the fix for [approvers who change teams](team-deletion-voids-approval.md), which had caused it. No release had the bug.
- **Symptom:** a requester had two memberships in one team, and the one with an owner was removed. A later change of team without a gap then revoked the pending request. An approval was voided likewise.
- **Cause:** a removal deletes every dependency on the member and the group. That fix had stopped replacing a path that was still valid, which had also added its dependencies again.
- **Fix:** the removal restores the dependency of a pending request if a valid path of its requester or of an approver still needs it.
- **Cost:** the removal of a member reads the paths of that member's pending requests once more.
- **Tests:** `TestPendingRequestFollowsItsRequesterAfterTheRemovalOfAnotherMembership`, `TestApprovalCountsWhileItsApproverStaysInTheGroup`.
