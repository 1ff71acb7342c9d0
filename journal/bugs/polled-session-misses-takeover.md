# A session without a stream missed the grant that took over

- **Found by:** a model that reviewed the documented limits.
- **Symptom:** a session that no replica had accepted ended with its first grant, although another one allowed.
- **Cause:** a check names one grant.
- **Fix:** from 2 s before the end of that grant, the client also asks `Explain` for the end of the whole access. If no replica answers anything after the first check, the client still knows only that grant.
- **Test:** `TestNewSessionFindsALongerGrantWithoutAStream` and `TestSessionPollsWhileNoReplicaAcceptsIt`. `TestKnownIssueNewSessionMissesALongerGrantWhileNoReplicaAnswers` shows the open part.
