# A session ends although a scheduled grant starts just before its expiry

An independent model tester of the clients found it by reading. It is open.

- **Symptom.** The session ends with `EXPIRED` if the two grants overlap by less than about 0.4 s.
- **Cause.** A session ends 250 ms before its expiry, and its last check precedes that by 125 ms. Only a grant that allows then can extend it.
- **Why it is open.** It is a trade-off, decided on paper. Waiting for the second grant gives up the margin in which work stops before an expiry. Trusting it in advance lets work run on access that no check has allowed.
- **Test.** `TestKnownIssueSessionMissesAGrantThatStartsJustBeforeItsExpiry`
