# In Kubernetes, a deletion read a denied Secret and deleted protected custom resources

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** `deletecollection` with `dryRun` printed the Secret. That of definitions, with a selector, deleted their objects.
- **Cause.** Deletions did not count as reads, and only the deletion of one definition by name reached its objects.
- **Fix.** Both kinds of deletion imply `get`, and `deletecollection` of definitions reaches their objects.
- **Cost.** A rule that denies `get` of an object also denies its deletion.
- **Test.** `TestKubernetesAPIServer`.
