# Below format 4, a second replay repeated removals and ended later access

- **Found by:** an independent model tester of the fixes to the restore.
- **Symptom:** after a first `replay-audit` with over 500 absent targets, a second one removed a member who had been added since.
- **Cause:** a replay skips what the audit log shows as executed, and the log omits refusals beyond a quota. Format 4 exempts only the recovery certificate.
- **Fix:** after each batch, the replay looks for its refused removals in the log, and records the hashes of the missing ones as the reason of a write that is always audited.
- **Cost:** one revocation of the subject `grantd:replay-audit` for 48 such removals. A run that is killed between a batch and that write leaves up to 500 unrecorded.
- **Rejected:** a file beside the export, which another operator's run would lack.
- **Test:** `TestSecondReplaySkipsRemovalsBeyondTheAuditQuota`.
