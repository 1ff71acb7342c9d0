# A revoke waited 9 s behind its own caller's checks

An independent model tester of the check path found it.

- **Symptom.** While an admin flooded a replica with JSON checks, its `grantd revoke` took 9 to 10 s or timed out.
- **Cause.** A new gRPC connection had the worst rank on its loop, and needed two turns, each of which only the starvation sweep gave it.
- **Fix.** A connection gets its rank with its first check.
  That left a revoke on a connection that had once sent a check waiting for one sweep. A connection whose turns empty its input is now promoted after 20 ms, one per caller and millisecond.
- **Cost.** Under a backlog, those turns are taken from the connections with the lowest ranks.
- **Remains.** A revoke behind unread checks on its own connection waits for them, because TCP delivers in order. The SDK's default sends checks on another connection.
- **Test.** `TestNewConnectionIsNotRankedBehindChecks`, `TestConnectionThatHasSentACheckCanStillRevokeBesideChecks`, and `TestKnownIssueRevokeWaitsForTheChecksOfItsOwnConnection` for what remains.
