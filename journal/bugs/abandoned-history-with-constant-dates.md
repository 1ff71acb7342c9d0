# After two data losses, an abandoned history could win a cold start

- **Found by:** the model that wrote the rule; an independent model tester of rollbacks reproduced it in the simulator.
- **Symptom:** with a CA whose `NotBefore` is constant, one restored disk of the abandoned history undid a later revoke.
- **Cause:** the term after a loss took its time only from the recovery certificate.
- **Fix:** the node that takes the consent offers a term of at least the witnesses' median time. The prototype had a new field, from which two releases would have derived different terms.
- **Cost:** none.
- **Tests:** `TestAbandonedHistoryLosesUnderACAWithConstantDates`.

It remained possible if no witness has the time at the second loss, or most are wrong, and the certificate's date does not exceed the time of the first.
The [comparison of histories](../decisions/history-comparison.md) closes that case.
