# A revoke waited 9 s behind its own caller's checks

An independent model tester of the check path found it.

- **Symptom.** While an admin flooded a replica with JSON checks, its `grantd revoke` took 9 to 10 s or timed out.
- **Cause.** A new gRPC connection had the worst rank on its loop, and needed two turns, each of which only the starvation sweep gave it.
- **Fix.** A connection gets its rank with its first check.
  That left a revoke on a connection that had once sent a check waiting for one sweep. A connection whose turns empty its input is now promoted after 20 ms, one per caller and millisecond.
- **Cost.** Under a backlog, those turns are taken from the connections with the lowest ranks.
- **On its own connection.** With 16 connections of 600 concurrent checks at a replica with 0.4 of a core, a revoke on one of the newest timed out after 8 s in 9 of 9 tries.
  A connection with a backlog now defers its checks, and gets promoted turns that only read. Those revokes took 0.4 to 1.0 s. A deferred check that is canceled or times out is not decided.
  The reading costs goodput: in one run each of `bench --workload overload --interface grpc`, 87,000 checks/s were in time instead of 156,000, at measured capacities of 115,000 and 140,000.
- **Remains.** A client with 1,024 calls in progress held the revoke back itself, which was [fixed later](revoke-waits-for-a-free-stream.md).
  The Go SDK also has [a second connection](../decisions/write-path.md#revokes-in-a-flood).
  A connection that grpc-go has taken over is still read by rank, at least once a second. That is only a delay, and has no test.
- **Test.** `TestNewConnectionIsNotRankedBehindChecks`, `TestConnectionThatHasSentACheckCanStillRevokeBesideChecks`, `TestRevokePassesTheChecksOfItsOwnConnection`, `TestRevokeRunsBeforeTheLastCheckOfItsOwnConnection`, `TestRevokePassesTheChecksOfAConnectionThatIsPassedOver`.
