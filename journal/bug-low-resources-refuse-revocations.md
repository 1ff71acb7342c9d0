# Below the disk reserve, a batch with a grant was refused with its revocations

- **Found by:** a model that read the manual.
- **Symptom:** the whole batch got `RESOURCES_LOW`.
- **Cause:** the node judged the call, not its writes.
- **Fix:** it proposes the revocations, and refuses each other write, since those may depend on a refused grant.
- **Cost:** the SDK moves such a batch's other writes to another replica one attempt later. A replica whose disk fills still exits, because it cannot acknowledge what it cannot save.
- **Test:** `TestLowResourcesRefuseNoRevocationOfAMixedBatch`.
