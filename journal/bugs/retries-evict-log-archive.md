# Retries of a successful batch evicted the archived log

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a caller without a role repeated one batch of revokes with the same operation IDs. That added 156 MiB to each log archive in 24 s, which deleted its oldest files.
- **Cause:** `countRefusedBytes` charged by the result, and a retry returns the original, successful one.
- **Fix:** a result whose log index was already applied before the proposal is a retry, and the encoded size of its write counts toward the limit on refusals.
- **Cost:** a caller that is no admin, issuer or provisioner gets `OVERLOADED` for its batches after 16 MiB of retries. Copies that arrive before the first is applied are not charged.
- **Tests:** `TestUnmatchedStepsAndRetriesAreCharged`.
