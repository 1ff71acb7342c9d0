# `StartSession` discarded an `Explain` that arrived in time

An independent model tester of the SDK found it at a round trip of 300 ms.

- **Symptom.** Sessions that started about 1.5 s before an older grant's expiry ended with `DECISION_PENDING`, although a longer one allowed.
- **Cause.** The start waits for `Explain` for a quarter of the remaining time. It dropped a later answer, and the session had no time for a check and a second call.
- **Fix.** The running session applies that answer. That has no cost.
- **Test.** `TestStartSessionUsesAnExplainThatOutlastsItsWait`
