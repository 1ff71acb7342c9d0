# Below the disk reserve, a batch with a grant was refused with its revocations

- **Found by:** a model that read the manual.
- **Symptom:** the whole batch got `RESOURCES_LOW`.
- **Cause:** the node judged the call, not its writes.
- **Fix:** if no replica can run the batch, it proposes the revocations, and refuses each other write, since those may depend on a refused grant.
- **Cost:** a client of one low replica must send its batch to another. A first version also split it there, which an independent model tester showed to reorder it needlessly.
  A replica whose disk fills still exits, because it cannot acknowledge what it cannot save.
- **Test:** `TestLowResourcesRefuseNoRevocationOfAMixedBatch`, `TestLowMinorityLeavesAMixedBatchToAnotherReplica`.
