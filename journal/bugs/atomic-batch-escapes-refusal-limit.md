# Atomic batches escaped the limit on unmatched writes and the audit quota

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a caller without a role sent 48 MiB of atomic removals that matched nothing. All were accepted, and all were in the audit log.
- **Cause:** `countRefusedBytes` ignored the results of steps. The audit event of the atomic write repeated every step, and was never charged.
- **Fix:** unmatched steps count toward the limit. From format 6, the event of the atomic write omits the steps without an effect, which have their own events within the quota,
  and is itself charged if no step had an effect (`AtomicEventsOmitIneffectiveSteps`).
- **Cost:** a rule of format 6.
- **Tests:** `TestUnmatchedStepsAndRetriesAreCharged` and `TestStepsWithoutEffectStayWithinTheAuditQuota`.
