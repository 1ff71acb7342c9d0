# Lowering the floor revived a token that was signed out under the wrong time

- **Found by:** a model that reviewed the design of version 0.5.0.
- **Symptom:** if the provider's clock was wrong too, and the sign-out had left the replicated audit log, the token worked again once true time reached it.
- **Cause:** the state deleted a revocation as soon as the floor passed the token's expiry, and the restore's cutoff covers only tokens that were issued before it.
- **Fix:** with the rule `ExpiredSignOutsAreKept`, the state keeps the 4,096 revocations that have expired last. Refusing all tokens of the wrong period was rejected, because it would refuse every valid sign-in when true time passes through that period.
- **Cost:** a rule of format 6, and about 400 KB on each replica. Beyond 4,096 sign-outs under the wrong time, the restore still needs the audit log.
- **Test:** `TestSignOutUnderAWrongTimeOutlastsItsAuditRecord`, `TestOnlyTheLastExpiredRevocationsAreKept`.
