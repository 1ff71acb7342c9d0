# A renewal to the present end was free

- **Found by:** an independent model tester of the model.
- **Symptom:** 20,000 renewals added 221 MiB to each replica, and nothing to the quota.
- **Cause:** its outcome stores the grant, but only an extension was charged.
- **Fix:** from format 4, every renewal is charged for its outcome.
- **Cost:** such renewals can get `QUOTA_EXCEEDED`.
- **Tests:** `TestRenewalToThePresentEndIsCharged`.
