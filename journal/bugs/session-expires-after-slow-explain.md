# A session that started just before a takeover ended as `EXPIRED` if Explain was slow

An independent model tester of the promises found it in histories of overloaded clusters.

- **Symptom.** Eight sessions ended with `EXPIRED` although a longer grant allowed. The seven that were examined lasted 0.4 to 1.1 s.
- **Cause.** A check names the oldest allowing grant, and only `Explain` finds the longer one. If that call failed or answered after the
  deadline, the session ended as if no other grant existed. That the eight sessions took this path is inferred from their timing.
- **Fix.** If the first `Explain` fails and the known grant has expired, another check decides, and `StartSession` returns its error.
  A session that reaches its deadline before any `Explain` has answered still ends, because it may not outlast the only expiry that it knows.
  Its cause is then `DECISION_PENDING`, which is no denial. `exec` exits with 75 for it, and still sends `SIGKILL` before the expiry.
- **Siblings.** An independent model tester of the promises showed that a stall of 1.2 s just after the start had the same effect. `StartSession` now waits for `Explain` if the named grant
  ends within the grace period. That tester also saw `EXPIRED` at the end of a longer grant's grace period. A check that extends the access or shortens the deadline now discards the earlier `Explain`.
  A first version did so for any other expiry, and an independent model tester of the fix got `DECISION_PENDING` at the plain expiry of two grants (`TestCheckOfASlightlyOlderGrantKeepsTheExplainedExpiry`).
- **Cost.** A start can block for two check timeouts.
- **Test.** `TestTimeoutOfTheFirstExplainIsNoDenial`, `TestCheckDecidesAnExpiredSessionWhoseFirstExplainFails`, `TestSessionEndsAsExpiredOnlyAfterAnExplain`,
  `TestEndOfARetainedDeadlineIsNoDenial`, `TestStartSessionExplainsAGrantThatExpiresWithinTheGracePeriod`, `TestKillDelayEndsBeforeTheExpiryOfAnUndecidedSession`

## Partly open: the middleware

`ContinueSession` waits for `Explain` only in a grant's last 750 ms. An earlier session asked after up to 200 ms and another check, so a stall that began by then ended it undecided.

| Attempt | Result |
|---|---|
| Wait as `StartSession` does | 500 short requests for different resources made 500 `Explain` calls, and each waited for its own. |
| Have a check name the grant that ends last | Rejected on paper: the newer grant can be unreleased, so the check would wait for a write, and each check near an expiry would need a second search. |
| **Send `Explain` at the start without waiting, up to 32 times a second** | The session survives a stall that begins after that call's answer, within the grace period. |

- **Remains.** A stall that begins before that answer, or a session beyond the 32. The client cannot tell that case from one without a longer grant, so it must end the session.
- **Test.** `TestStalledRecheckDoesNotHideALongerGrantFromANewSession`, `TestShortSessionsBeforeAnExpiryHaveALimitedRateOfExplains`, and `TestKnownIssueStallBeforeTheFirstExplainEndsAValidSession` for what remains.
