# Empty scopes in a JSON batch refused a retry and the batch's other writes

- **Found by:** a model that tested the fixes for version 0.6.0.
- **Symptom:** after an upgrade, the retry of an `add_role` with `"scopes": []` that version 0.5.0 had executed got `INVALID_ARGUMENT`. One such write also failed its whole batch.
- **Cause:** the decoder refused the list before the replica looked for the write's outcome.
- **Fix:** the decoder replaces the list by one empty scope, which an agent can forward and no replica accepts. The replica refuses only that write, unless its operation ID has an outcome.
- **Cost:** one linearizable read for a call with such a write.
- **Test:** `TestEmptyScopesInAJSONBatchRefuseOnlyAFirstAttempt`.
