# A batch's grant survived the revocation after it

Found by a model that read the manual, the journal and the tests.

- **Symptom.** While the witnesses were down for a moment, the batch of a grant and `revoke_subject` succeeded, and the grant allowed.
- **Cause.** The grant failed temporarily, the revocation ran, and the SDK sent the grant again. A second copy of the whole batch has the same result, because the revocation then returns its recorded outcome.
- **Fix.** The SDK sends no write again past a finished one with the same target, unless the two commute. For a second copy, which no client can rule out, it compares the indexes of the results, and adds an error to a revocation that ran too early.
- **The caller's own IDs.** Such a revocation may be a retry, so it keeps its original outcome. [Apply refuses the late write](repeated-batch-reorders-writes.md) instead.
- **Cost.** Such a batch reports the temporary error instead of hiding it.
- **Rejected.** Refusing the late write in apply would miss large batches, which the sequencer divides between entries. A first version added the error at the replica. That changed the outcome of a retry, which a fault test found.
- **Test.** `TestBatchResendsNoWritePastOneThatDependsOnTheOrder`, `TestRevocationThatASecondCopyOvertookFailsUnlessItIsARetry`, and three mutants.
