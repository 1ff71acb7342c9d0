# Refusals beyond a quota could fill the disks

An earlier model's review had listed it as open.

- **Symptom.** A delegator at its quota left 150,000 recorded refusals, and was never limited.
- **Cause.** `QUOTA_EXCEEDED` was exempt from the limit on refusals, so that the caller would keep seeing that reason.
- **Fix.** It counts like any refusal. After about 50,000, the caller's batches get `OVERLOADED` until the budget refills, even if the quota is raised meanwhile.
- **Cost.** The `OVERLOADED` answers above.
- **Test.** `TestOnlyWritesWithoutEffectAreLimited`, whose row for quotas had required the exemption.
