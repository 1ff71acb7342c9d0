# A revoke waited 9 s behind its own caller's checks

An independent model tester of the check path found it.

- **Symptom.** While an admin flooded a replica with JSON checks, its `grantd revoke` took 9 to 10 s or timed out.
- **Cause.** A new gRPC connection had the worst rank on its loop, and needed two turns, each of which only the starvation sweep gave it.
- **Fix.** A connection gets its rank with its first check. A revoke on a connection that has sent unary checks can still wait for one sweep, because its loop has not read it.
- **Test.** `TestNewConnectionIsNotRankedBehindChecks`.
