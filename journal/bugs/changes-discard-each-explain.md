# On a slow link, revocations of other subjects ended a valid session or prolonged an expired one

An independent model tester of the clients found both with `exec`, at a round trip of 400 ms and ten revocations a second.

- **Symptom.** A session ended with `EXPIRED` at an older grant's expiry although a longer one allowed. If the longer one had been revoked, the command ran up to 0.63 s past the expiry.
- **Cause.** A session discarded an `Explain` if a change had caused a check since its sending. Until the grant's origin is known, each revocation causes one,
  and only an accepted `Explain` finds the origin. So no call that took over 250 ms extended or refuted the deadline.
- **Fix.** Such an answer now sets the deadline. Access beyond the checked grant lasts only for the grace period from that call's sending, and the next call confirms or refutes it.
  A call that only looks for the origin is never discarded.
- **Cost.** No further call. A longer grant that is revoked during such a call counts until the next answer, or for [a second](queued-explain-outlasts-expiry.md) if there is none.
- **Test.** `TestSessionFindsALongerGrantWhileChangesOvertakeEachExplain`, `TestUnconfirmedAllowLastsForTheGracePeriodOrUntilItIsRefuted`
