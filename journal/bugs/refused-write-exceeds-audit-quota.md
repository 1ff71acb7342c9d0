# One refused write exceeded the audit quota

- **Found by:** an independent model tester of the restore.
- **Symptom:** five callers without a role recorded 140 MiB, which evicted the state's routine records.
- **Cause:** the unbounded write, and `ChargeQuota` admits an event of any size while some quota remains.
- **Fix:** the size limit of a write. A valid one can still have 430 KiB, so from format 4 a refusal of over 4 KiB that exhausts the quota keeps only its kind
  and operation ID.
- **Cost:** the other fields of that one refused write are not recorded.
- **Rejected:** omitting the event, which would also omit `refusals_omitted_until`.
- **Tests:** `TestLargeRefusedWriteDoesNotExceedTheAuditQuota`.
