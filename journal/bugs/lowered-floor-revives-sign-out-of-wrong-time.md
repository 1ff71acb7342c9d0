# Lowering the floor revived a token that was signed out under the wrong time

- **Found by:** a model that reviewed the design of version 0.5.0.
- **Symptom:** if the provider's clock was wrong too, and the sign-out had left the replicated audit log, the token worked again once true time reached it.
- **Cause:** the state deleted a revocation as soon as the floor passed the token's expiry, and the restore's cutoff covers only tokens that were issued before it.
- **Fix:** with the rule `ExpiredSignOutsAreKept`, an expired revocation leaves the policy in memory, but its token ID stays in the store. Lowering the floor returns those after the new floor to the policy.
- **Rejected:** a first fix kept the 4,096 that had expired last, and so only postponed the bug. Any bound does, because the cluster cannot tell that its floor is wrong. Refusing all tokens of the wrong period would refuse every valid sign-in when true time passes through it.
- **Cost:** a rule of format 6, and a key of 49 bytes on each replica's disk for each sign-out, which is never deleted.
- **Test:** `TestSignOutUnderAWrongTimeOutlastsItsAuditRecord`, `TestExpiredRevocationsLeaveThePolicy`.
