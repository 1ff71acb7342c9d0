# Below a reserve, a call could fail with a definite error after its revocations had run

Found by a model that read the write path of version 0.6.0. It was not reproduced on a cluster.

- **Symptom.** A batch with a revocation and the retry of a grant could get `RECOVERING` or `NO_QUORUM`, which promise that nothing took effect.
- **Cause.** The replica submits such [retries](retry-is-refused-below-reserve.md) in a second step, and returned that step's error for the whole call.
- **Fix.** The call then gets `OUTCOME_UNKNOWN`.
- **Test.** `TestCallWhoseRevocationsHaveRunGetsNoDefiniteError`
