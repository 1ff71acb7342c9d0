# Partly open: after a stall, a context that was derived from a session reported the expiry late

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** After a stall of the process, `Err` of a child from `context.WithTimeout` returned nil after the expiry in 29 of 160 sessions. The context of a request behind the HTTP middleware had the same delay, and so had a continued session in its first 200 ms.
- **Cause.** Only the session's own `Err` reads the clock, and it knew only registered sessions.
- **Fix.** `Err` of a request's context asks the session. `Err` of a continued session first registers it if that is due.
- **Limit.** A child from the standard library reads its own field in `Err`, and a receive from `Done` calls nothing, so no code of the SDK runs in either. They end with the timer, or when anything calls the session's `Err`.
- **Test.** `TestRequestContextHasEndedAtItsFirstUseAfterAStall` and `TestSessionHasEndedAtItsFirstUseAfterAStall`. `TestKnownIssueDoneAndDerivedContextsEndLateAfterAStall` is expected to fail.
