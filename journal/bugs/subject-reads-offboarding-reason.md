# A person read the reason for their own offboarding

Found by an independent model tester of the console.

- **Symptom.** It was in their audit trail and its CSV.
- **Cause.** The audit search returned whole writes to their subject.
- **Fix.** It omits the reason of `revoke_subject`, `suspend_subject` and `delete_group`, except for auditors and the writer.
- **Test.** `TestOnlyAuditorsReadTheReasonOfAnOffboarding`
