# `Explain` ignored `CONSISTENCY_QUORUM`

- **Found by:** a model that tested the proofs of version 0.5.0.
- **Symptom:** after a `continuous` machine had frozen, `grantd explain --quorum` allowed a revoked grant at a node that reached no quorum.
- **Cause:** the service validated `consistency` and dropped it. A read had no such field, so it accepted a lease or a confirmation.
- **Fix:** `check.Read.Quorum` makes a read wait for a quorum round, and `Explain` sets it. Sessions refuse the field, and a watch uses its check only as a filter.
- **Test:** `TestExplainTakesTheRequestedQuorumRound`, and `TestQuorumReadWaitsForARoundUnderALease` with the mutant "quorum read that accepts a lease".
