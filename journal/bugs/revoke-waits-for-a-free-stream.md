# A revoke waited for a free stream of its connection

A model found it while it fixed [a revoke behind its own checks](revoke-behind-own-checks.md).

- **Symptom.** A gRPC client with 1,024 checks in progress on a connection that had sent no write held its revoke back until one of them ended.
- **Cause.** An event loop advertised 1,024 concurrent streams. The limit rose to 65,536 only with the connection's first write, which could not get a stream.
- **Fix.** A loop raises the limit to 65,536 when 1,024 calls are in progress and none of them waits for a processor. That exceeds what admission allows one caller, so the excess checks get `OVERLOADED` and free their streams.
  It lowers the limit again once 1,024 checks wait for a processor. It also shrinks the connection's map of calls and queue of tasks, whose size the old limit had bounded.
- **The first fix cost goodput.** It advertised 65,536 from the start. At three times a replica's capacity, 54, 39 and 60% of the capacity was then answered in time, against 66, 86 and 79% before, and one recovery took 5 s.
  The likely reason is that the loop read the whole excess in search of revocations. Those alternating runs of `grantd bench --workload overload --interface grpc --grants 20000 --replica-cores 1 --duration 1s` had an otherwise idle VM with 32 AMD EPYC cores,
  and a generator that used each server's limit. The final fix keeps the old limit under such a backlog, and was not measured again.
- **Rejected by reading.** Handing the connection to grpc-go at its 1,025th call needs less code. But one stall would then move every busy connection there permanently, where a check costs more.
- **Cost.** Waiting checks beyond the caller's share of the memory, about 14,000 on two cores, are refused instead of queued in the client.
- **Remains.** While a replica lacks the processor time for a connection's checks, the client still holds back a revoke behind 1,024 of them.
  A connection is also read in order, and behind 20,000 writes a revoke took [about 1 s](../decisions/write-path.md#revokes-in-a-flood).
- **Test.** `TestRevokePassesThousandsOfWaitingChecksOfItsConnection` and `TestChecksBeyondTheCallersMemoryAreRefusedAndARevokeStillRuns` fail without the fix.
  `TestCallLimitRisesForWaitingChecksAndFallsUnderABacklog` covers both changes of the limit, and `TestKnownIssueRevokeWaitsForAStreamBehindABacklogOfChecks` shows what remains.
