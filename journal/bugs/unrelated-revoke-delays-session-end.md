# An unrelated revoke delayed the end of a revoked session

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** among 6,000 sessions with 48 consecutive grants, a revoked one ended after 4 s if any other grant had just been revoked.
- **Cause:** every revoke queued all sessions with over 24 keys, and the one that was revoked waited behind them. The client only moved its stream, which repeated the work.
- **Fix:** a session keeps the keys of its earliest records, and one that a revoke names is evaluated first. In the client, a session whose last confirmation is older than 500 ms plus the round trip is checked instead, until a stream confirms it again. That also covers the backlog after a change of policy.
- **Test:** `TestRevokeOfThePresentGrantOvertakesOtherEvaluations` and `TestSessionsFollowChecksWhileTheirStreamIsLate`.
- **Cost:** while its stream is late, a client sends one check for each session about every 600 ms.
