# `WaitUntilReady` never returned after a delay of a minute

Found by an independent model tester of the clients.

- **Symptom.** It waited with `no_sublease` beside a healthy parent.
- **Cause.** The mirror stops requesting subleases after a minute without a check.
- **Fix.** Waiting counts as a check.
- **Test.** `TestWaitUntilReadyRequestsSubleasesAfterAnIdlePeriod`
