# `doctor` promised a recovery to a release that cannot read the state

- **Found by:** an independent model tester of upgrades.
- **Symptom:** every transfer failed, and the next step was "this completes automatically".
- **Cause:** no rule compared a node's format with the cluster's.
- **Fix:** the finding `unsupported_format`.
- **Cost:** none.
- **Tests:** `TestNodeBelowTheClusterFormatIsNotReportedAsRecovering`.
