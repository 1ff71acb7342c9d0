# A batch that repeated an atomic write exhausted a replica's memory

Found by a model that tested version 0.5.0.

- **Symptom.** 600 retries of one atomic write of 100 delegations, in 8 MiB, took a replica beyond 2 GiB. 10,000 revokes that reused its operation ID kept all replicas busy for 15 s.
- **Cause.** A batch reserved only twice its size and the grants of its renewals. The results of delegations and deny rules with action sets, of access requests and of atomic steps are far larger than their requests.
  Apply also decoded a whole outcome before it compared the request hash.
- **Fix.** `EstimateBatchSize` bounds each result. A replica lowers a large estimate by reading the records, reserves it, and refuses a batch beyond 112 MiB before its proposal. An agent reserves the estimate.
  Apply compares the hash first. A repeated operation ID in one batch stays valid.
- **Test.** `TestWritesReserveTheirResultsOrAreRefused`, `TestReusedOperationIDDoesNotDecodeItsOutcome`
- **Cost.** A batch with 256 or more delegations takes one more read, and a caller has fewer batches with action sets in progress.
