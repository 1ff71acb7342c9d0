# A full check index would stop every replica

- **Found by:** a model that read the index's allocator. It was not reproduced on processes, which needs 32 GiB for each replica.
- **Symptom:** on machines with more memory than that, all replicas would panic at about the same entry, and again after a restart.
- **Cause:** references have 32 bits, and only the machine's memory had a reserve.
- **Fix:** from 30 GiB, a replica reports low memory, which refuses new grants before they are proposed.
- **Cost:** 2 GiB of capacity. The refusal lasts until the index is rebuilt. Access requests and renewals are still admitted, as in any shortage.
- **Rejected:** a refusal in apply, because the replicas' arenas differ; subtracting free blocks, which serve only their own size class.
- **Test:** `TestIndexIsNearlyFullBeforeAnAllocationFails`.
