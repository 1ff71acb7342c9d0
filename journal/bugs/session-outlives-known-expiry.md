# A session with a long grace period ran past a known expiry

Found by an independent model tester of the clients' fixes.

- **Symptom.** The longer of two grants was revoked, and the client was later cut off. It worked 16 s past the shorter one's end.
- **Cause.** The [retained deadline](session-ends-at-takeover.md) was explained only in the last 8 s.
- **Fix.** It is explained at once.
- **Test.** `TestRetainedDeadlineIsExplainedAtOnce`
