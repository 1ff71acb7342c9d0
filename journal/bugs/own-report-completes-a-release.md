# A replica showed a write that its check process then missed

Found by the history checker of `TestRollingRestartKeepsEveryRaftID`, in one run of CI. A model found the cause by reading the code. Version 0.5.0 has the same code.

- **Symptom.** A check over gRPC returned index 117. An SDK's check at the same site started 1.7 ms after it had ended, and missed the grant of that entry.
  With a revoke, the second check would allow a grant that the first had seen revoked, which breaks P2. The write had not been acknowledged yet.
- **Cause.** If a replica is the last to report an entry, its own report completes the release without any message. One view then raised both its read index and its released index.
  The replica stores a view for its own checks first, and for its check process next. If its thread lost the processor in between, the check process still read at the old index under a valid lease.
  The failed run has no trace of the thread, but its write was acknowledged only 86 ms later, which fits a report that was sent that late.
- **Fix.** The replica publishes a view with its new report before it counts that report toward a release, as it does before it sends the report to others. Exchanging the two stores would only have moved the gap.
- **Test.** `TestCheckProcessAllowsNoGrantThatItsReplicaHasShownRevoked` checks at both processes between the two stores, and failed before the fix. It kills the mutant "own report counted before its view is shared".
  `spec/checkprocess.pml` now has the replica's own report, and `MUTANT_OWN_REPORT_BEFORE_SHARING`.
- **On real processes.** Another model held the thread of an unchanged replica between the two stores with `ptrace`. Before the fix, 64 of 7,656 racing checks broke P2, some by allowing a revoked grant. After it, none of about 82,000 did.
- **Cost.** One more view for each report, which is at most about 40 a second outside a bulk load.
