# Atomic batches created grants below the disk and memory reserve

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** while all replicas were short of disk space, an atomic grant, delegation and membership succeeded.
- **Cause:** the test for a new grant did not look into atomic writes. Neither did the weight of a write in the leader's queue, nor the estimates of its searches and pending memberships.
- **Fix:** all of these classify the results of `writekind.WalkSteps`.
- **Tests:** `TestAtomicWriteIsClassifiedLikeItsStep` and `TestAtomicWriteWeighsAtLeastAsMuchAsItsSteps`.
