# The retry of a batch failed a successful revocation

Found by an independent model tester of the clients' fixes, and a fault test.

- **Symptom.** Its outcome changed from success to `FAILED_PRECONDITION`.
- **Cause.** The first [fix of a batch's order](batch-reorders-writes.md) marked revocations at the replica.
- **Fix.** Only the SDK does, for the IDs that the same call has minted.
- **Test.** `TestRevocationThatASecondCopyOvertookFailsUnlessItIsARetry`
