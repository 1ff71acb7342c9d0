# A running client could not write after the floor was lowered

Found by an independent model tester of the operator's tools.

- **Symptom.** Every revoke through an agent got `OPERATION_ID_SKEWED`.
- **Cause.** It kept the minimum operation time of a data loss that was accepted under the wrong clocks.
- **Fix.** A correction of the cluster's time clears that minimum.
- **Test.** `TestLoweredClusterTimeReplacesTheMinimumOperationTime`
