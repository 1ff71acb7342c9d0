# Slow evaluations ended all valid sessions of a client

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** 15,000 valid sessions ended with the grace period after their subject got a week of hourly grants.
- **Cause:** the client allowed 10 µs for each session. Each move discarded the evaluations so far, so no confirmation arrived.
- **Fix:** the stream stays while updates arrive, and checks renew the leases meanwhile. An update still renews none, because only a confirmation follows a proof. A check renews a lease only up to the end of the grant that it names.
- **Test:** `TestSessionsFollowChecksWhileTheirStreamIsLate` and `TestSessionWithALateStreamEndsWithItsLastGrant`.
- **Cost:** while its stream is late, a client sends one check for each session about every 600 ms.
