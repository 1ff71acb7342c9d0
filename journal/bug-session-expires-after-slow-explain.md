# A session that starts just before a takeover ends if Explain is slow

An independent model tester of the promises found it in histories of overloaded clusters. It is open.

- **Symptom.** Eight sessions ended with `EXPIRED` although a longer grant allowed. The seven that were examined lasted 0.4 to 1.1 s.
- **Cause.** A check names the oldest allowing grant, and only `Explain` finds the longer one. If that call times out or answers after the
  deadline, the session ends as if no other grant existed: `waitForLatestAllow` drops the error. The test shows this path. That the eight sessions took it is inferred from their timing.
- **Why it is open.** Ending the session is a trade-off: it would otherwise outlast the only expiry that it knows. The cause `EXPIRED` is wrong, because the cluster
  did not decide. A fix is possible and was not attempted: report the error of `Explain`, or check again before the session starts.
- **Test.** `TestKnownIssueTimeoutOfTheFirstExplainEndsASessionAsExpired`
