# A watch ended when its first token expired

An independent model tester of the clients found it.

- **Symptom.** `grantd watch` failed with `UNAUTHENTICATED` although its token had been renewed.
- **Cause.** A watch presents its token once, and the SDK took the refusal as final.
- **Fix.** After that refusal of an open watch, the SDK opens it again from its cursor. A second refusal is final, so the cost is one call.
- **Test.** `TestWatchContinuesWithARenewedTokenAndEndsWithoutOne`.
