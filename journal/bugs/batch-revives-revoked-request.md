# A batch revived the request of a requester who had left and returned

- **Found by:** a model that tested the approvals that follow their approvers, which had caused it.
- **Symptom:** one batch removed the requester from its only team, added it to another, and removed an approver from a team. The request stayed pending, and the last approval granted it.
- **Cause:** the approver's dependency led to the request, whose path was judged as it had been before the log entry.
- **Fix:** a removal ignores a request whose path an earlier write has ended, as it already does for [an approval](batch-revives-void-approval.md).
- **Test:** `TestRemovalOfAnApproverRevivesNoRequestThatItsBatchHasEnded`
