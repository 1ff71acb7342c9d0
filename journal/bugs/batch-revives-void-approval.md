# A batch revived the approval of an approver who had left and returned

- **Found by:** a model that tested the fix for [approvers who change teams](team-deletion-voids-approval.md), which had caused it. No release had the bug.
- **Symptom:** one batch removed an approver, added it again, and made another removal that concerned the request. The approval then counted.
- **Cause:** a removal moved every approval whose path had been valid before the log entry, although an earlier write of that entry had left a gap.
- **Fix:** it skips the test for a gap only if the removal itself is all that has ended the path.
- **Cost:** an approver who is moved by an atomic write that removes two memberships of its path may have to approve again.
- **Test:** `TestBatchMovesAnApprovalOnlyWithoutAGap`.
