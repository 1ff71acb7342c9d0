# Below a reserve, the retry of a successful grant was reported as refused

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** while most replicas were short of disk space or memory, the retry of a grant that allowed got `RESOURCES_LOW`.
- **Cause:** the replica refused every call with a grant before anything looked for its operation ID.
- **Fix:** after such a refusal, the replica looks for recorded outcomes with one linearizable read, and submits those writes again. Apply executes none of them.
- **Second fix:** a model that tested the first found that it submitted the whole call again, so other writes ran after the call's later revocations.
  If those revocations have run, only the retries are submitted, and the other writes keep `RESOURCES_LOW`.
- **Cost:** one read for each call that a shortage refuses.
- **Test:** `TestReplicasShortOfResourcesRefuseOnlyNewGrants`.
