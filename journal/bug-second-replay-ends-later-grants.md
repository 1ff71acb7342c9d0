# A second `replay-audit` ended grants that were issued after the first

- **Found by:** an independent model tester of the restore.
- **Symptom:** a repeated `revoke-subject` revoked a grant that the operator had issued again.
- **Cause:** each run sent every revocation under a new operation ID.
- **Fix:** the replay skips a write that the cluster's own audit log shows as executed, or as refused for an absent target, since the loss. Writes by name go
  first, so that refused revokes by ID do not exhaust the audit quota before them.
- **Cost:** a write by name whose refusal exceeded that quota (about 500 an hour) is sent again.
- **Tests:** `TestSecondReplayEndsNothingThatFollowedTheFirst`.
