# A stall near a takeover ended a valid session

Found by a model that read the manual, the journal and the tests.

- **Symptom.** A stall of 1.2 s ended `exec` with `EXPIRED`, although a grant of an hour allowed. CI had seen it once.
- **Cause.** A check names the oldest allowing grant. Each recheck lowered the known deadline to that grant's, and left `Explain` 500 ms from the check's sending to find the longer one again. A failed `Explain` was not repeated.
- **Fix.** The longer grant keeps the grace period of any unconfirmed access, counted from its last confirmation. `Explain` ends that at once by confirming or refuting it, and is repeated after an error. The session also checks at the shorter expiry.
- **Cost.** If the longer grant was revoked and the cluster falls silent before `Explain` answers, the session can outlast the shorter grant. It stays within the grace period of that revoke.
- **Test.** `TestRecheckKeepsTheDeadlineOfALongerGrantForTheGracePeriod`
