# An explanation answered `EXPIRED` beside an uncertain candidate

- **Found by:** a model that checked a recorded history.
- **Symptom:** while writes stalled, the only candidate was `VALIDITY_UNCERTAIN`.
- **Cause:** the decision was final because no renewal could make it allow, but the candidate's expiry was not.
- **Fix:** the explanation waits for the floor if such a candidate would outrank its decision.
- **Test:** `TestFinalExplanationOfAnExpiryHasNoUncertainCandidate`.
- **Cost:** that explanation waits while writes stall. The check does not.
- **Still open:** beside `ALLOWED` or `DENIED_BY_RULE`, an expired candidate is uncertain while a delayed renewal is possible. Waiting there would stop the explanations of valid access while writes stall, and with them the sessions that poll.
  `TestKnownIssueAllowingExplanationHasAnUncertainCandidateThatHasExpired` is expected to fail.
