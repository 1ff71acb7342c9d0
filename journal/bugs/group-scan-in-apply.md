# A scan of the groups in apply made replicas diverge

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** in format 4, an admin removed a suspended subject's administration of a group, and SCIM then created that user. Replicas that applied both entries
  in one transaction refused the creation. They discarded their disks as corrupt, or lost the acknowledged user after a restart of all replicas.
- **Cause:** `isAnySubjectReferenced` scanned the groups in the store, which lacks the transaction's changes.
- **Fix:** `ScanGroupsBeforeEntry` merges the changes of the transaction's earlier entries into the scan. It omits those of the current entry,
  so every replica gets the outcome that the released versions gave when they applied the entry alone.
- **Tests:** `TestAmbiguousReuseSeesTheGroupsOfEarlierEntriesInItsTransaction`. `TestResultsDoNotDependOnBatchingReclamationOrRestarts` fails on any scan within an entry that is not listed as merging the transaction's changes.
