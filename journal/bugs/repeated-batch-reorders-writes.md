# A batch that was sent twice ran a grant after its revocation

- **Found by:** the model that wrote the [first fix](batch-reorders-writes.md).
- **Symptom:** a batch of a grant and `revoke_subject` was repeated with the same operation IDs after a clock failure. Both succeeded, and the grant allowed.
- **Cause:** the grant had no outcome, so it ran in the second copy, where the revocation only returned its recorded one.
- **Fix:** the sequencer gives each write the operation IDs of the next removal and the last replacement of its target. They go with each part of a divided batch.
  From format 4, apply records a refusal of the write if one of them has an outcome. No recorded outcome changes, and no revocation is refused.
- **Cost:** about 40 bytes of log for each such write. Requests, approvals and SCIM assignments name no subject, so any later `revoke_subject` of the batch counts for them.
  Below format 4 the caller must still compare the indexes.
- **Sibling:** an independent model tester found that `grantd batch` divides a file into calls of 2,000 lines. It now compares the indexes of the whole file, fails an overtaken line and revokes its grant,
  which exists until then. Withholding the removal in the first run would leave access that should end.
- **Sibling:** the same tester found that a reinstatement was ordered against `revoke_subject`, which does not undo it, and not against `deprovision`, which does.
- **Rejected:** recording the temporary failure of the first copy, which does not know whether its later parts will run.
- **Tests:** `internal/protocol/sequencer/batch_order_test.go`, `internal/cli/batch_order_test.go`.
