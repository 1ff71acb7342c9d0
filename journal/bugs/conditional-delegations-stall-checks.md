# One caller's delegations with conditions made another subject's checks time out

- **Found by** a model that tested version 0.5.0.
- **Symptom.** A caller without a role delegated 100,000 times to a service, alternately with two conditions. Most checks of that service then timed out, although its group allowed them.
- **Cause.** The result of a condition depends on the query, so a scan that had met an unmet condition was never cached. Each check evaluated the conditions of every grant.
- **Fix.** The cached scan of a node leaves out the valid grants that have conditions. It names their representatives instead: the oldest grant for each combination of rank, conditions and delegators.
  That list holds for every context and subject, and a check evaluates only its elements (`internal/state/index/condition_scan.go`).
- **Rejected, by reasoning.** Caching the result with the conditions' outcomes fails when contexts alternate. A fixed number of representatives in each node fails with one more condition than that number.
- **Cost.** 8 bytes for each cached node. A reader cannot allocate in the arena, so each process keeps the lists on its heap, up to about 24 MiB. A check that rebuilds a list allocates.
- **Open.** A caller that can delegate over several levels can combine a few conditions into many sets. A limit on those needs a count in the store, as for shapes, and was not attempted.
  `TestKnownIssueCheckEvaluatesEveryCombinationOfConditions` shows it.
- **Test.** `TestCheckStepsDoNotGrowWithConditionalDelegations`, `TestCheckEvaluatesEachSetOfConditionsOnce` and `TestCachedScansOfConditionalGrantsEqualUncachedOnes`.
