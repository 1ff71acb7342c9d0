# The results of a batch of renewals were not charged

- **Found by:** an independent model tester of the model.
- **Symptom:** a batch of 10,000 retried renewals of a large grant reserved 12 MB, and held up to 120 MB.
- **Cause:** a write's memory was estimated from its request. A renewal's has only an ID, and its result has the grant. The response was charged only once it was complete.
- **Fix:** a batch of 64 or more renewals reads its grants and reserves their size before it is proposed. A smaller one, or one whose read fails, reserves 12 KiB for each.
- **Cost:** that read, for up to 1 s. One caller's batches of that size run one at a time.
- **Rejected:** always reserving the largest size, which would charge an ordinary batch 120 MB.
- **Test:** `TestBatchOfRenewalsReservesMemoryForItsResults`
