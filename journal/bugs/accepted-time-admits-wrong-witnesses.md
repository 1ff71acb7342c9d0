# `accept-time` with the right time admitted wrong witnesses

Found by an independent model tester of the core.

- **Symptom.** All witnesses stepped by up to 2 s back or 10 s ahead. An admin with a correct clock ran `accept-time`, which succeeded, and grants then started and ended at the wrong time.
- **Cause.** Only the replicas compared the two times. They cannot know how long a request has traveled, so their window was wide.
- **Fix.** The status has the time of a refused witness. The command reads it within a round trip, and writes nothing unless three voters agree with its clock within `--tolerance`, 100 ms by default. It then sends the witnesses' time as of the request's arrival, so the replicas' window is only 100 ms back and 500 ms ahead, plus the time to commit.
- **Cost.** An admin with a less accurate clock must pass `--tolerance`. Three voters must answer a status request.
- **Rejected.** Keeping the accepted window as the baseline would cover every admitted error, but then no acceptance could end a covered step.
- **Remains.** An error within the tolerance and one round trip cannot be told from that of the admin's clock. A program that calls `AcceptTime` itself has only the replicas' window (`TestKnownIssueDirectlyAcceptedTimeAdmitsASmallError`), and voters of an earlier release keep their own.
  A request that has traveled for 300 ms looks like witnesses that are 300 ms ahead, so a narrower window would refuse correct calls. Only a round trip tells them apart, and requiring one would break the API. That was not tried.
- **Test.** `TestCorrectAcceptedTimeEndsNoCoverOfAWrongStep`, `TestAcceptedTimeNeedsThreeWitnessesThatAgreeWithTheOperator` and `TestAcceptTimeEndsOnlyAStepThatTheOperatorsClockShows`.

## Direct calls

From cluster format 5, the request must carry the comparison that the command makes: a witness's interval from a status call, and the caller's clock before and after that call. Apply refuses them if they are disjoint,
and the audit log records both. A nonce from the server bounds the same round trip, but needs state on the replica and a request to that same replica. Programs that call `AcceptTime` must add the two fields.
`TestDirectlyAcceptedTimeAdmitsNoSmallError` replaces the expected failure.
