# `BatchCheck` repeated until its timeout in an expiry storm

Found by an independent model tester of the clients.

- **Symptom.** With 2,000 expiries a second, a batch of 10,000 failed as a whole after 3 s.
- **Cause.** With over 256 expiring allows it repeated only the expired ones, and others expired meanwhile.
- **Fix.** It does so once, and then asks for the latest expiries, 256 at a time.
- **Cost.** Further calls for a batch whose allows expire while it runs.
- **Test.** `TestBatchCheckEndsInAnExpiryStorm`
