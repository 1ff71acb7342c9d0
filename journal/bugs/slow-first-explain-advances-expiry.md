# A slow first `Explain` denied a session 2 s before its expiry

An independent model tester of the clients found it by delaying the connection for that call by 2.5 s.

- **Symptom.** `exec` ended with `EXPIRED` while a second grant still allowed.
- **Cause.** The session counted that grant's remaining time from the call's sending, so the delay was subtracted from it.
- **Fix.** The answer keeps the first check's bound on the cluster's time, as later answers already did. That has no cost.
- **Test.** `TestSlowFirstExplainDoesNotAdvanceTheExpiry`
