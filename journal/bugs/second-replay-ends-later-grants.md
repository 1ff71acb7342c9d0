# A second `replay-audit` ended grants that were issued after the first

- **Found by:** an independent model tester of the restore.
- **Symptom:** a repeated `revoke-subject` revoked a grant that the operator had issued again.
- **Cause:** each run sent every revocation under a new operation ID.
- **Fix:** the replay skips a write that the cluster's own audit log shows as executed, or as refused for an absent target, since the loss. Writes by name go
  first, so that refused revokes by ID do not exhaust the audit quota before them.
- **Review:** a new independent model tester showed that about 530 absent targets by name exhaust that quota too. From format 4 the recovery certificate has none.
- **Cost:** that certificate's refusals can evict other records, as its successful writes can. In an earlier format, or under another credential,
  a write whose refusal exceeded the quota is still sent again.
- **Tests:** `TestSecondReplayEndsNothingThatFollowedTheFirst`, `TestSecondReplaySkipsRemovalsBeyondTheAuditQuota`.
