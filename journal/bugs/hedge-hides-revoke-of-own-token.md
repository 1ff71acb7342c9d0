# The revocation of the caller's own token returned `OUTCOME_UNKNOWN`

Found by a model that tested the clients of version 0.6.0.

- **Symptom.** `RevokeToken` of the Go SDK failed in 16 of 50 calls, and in a later run in 1 of 24, although it had taken effect. A retry could not authenticate.
- **Cause.** Replicas refuse the token before the write is acknowledged. A hedge that was sent in that time got `UNAUTHENTICATED`, which ended the call and canceled its first attempt.
- **Fix.** After that refusal, a write waits up to `CheckTimeout` for its other attempts, and returns the first success.
- **Cost.** If a write gets `UNAUTHENTICATED` while another of its attempts is at a silent replica, it fails that much later.
- **Test.** `TestRefusedHedgeDoesNotHideTheResultOfAWrite`
