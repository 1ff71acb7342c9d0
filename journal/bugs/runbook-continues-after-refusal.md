# The runbook's blocks continued after a refused command

Found by a model that tested the operator's tools of version 0.6.0.

- **Symptom.** After a refused restore, "Lower the floor" renamed the audit archive to `data` and started the replica on it. Its repetition left the archive in the old directory, on every voter.
  "Resume service" deleted the recovery key after a refused `accept-grants`, and two other blocks started a replica after a refusal.
- **Cause.** An operator's shell continues after a failure. The test of the runbook ran each block with `bash -e`, and never had a command refused.
- **Fix.** Each step that depends on a command follows it with `&&`, and the blocks can be repeated.
- **Test.** `TestRefusedRunbookBlockLosesNothingAndCanBeRepeated`
