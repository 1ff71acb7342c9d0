# A daily `apply` restored what an admin had revoked

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** An admin revoked a grant with 30 days left. A run two hours later created it again, and exited with 0.
- **Cause.** A run recognized a revoke by its record, but the cluster purges that 61 minutes after the revoke. No test let that much time pass before the first run.
- **Fix.** From format 6, the purge of an unexpired record that neither its owner nor a group's deletion has ended stores a tombstone as an owned item. The next run replaces that with its own marker. Only owners with a lock get tombstones, because any issuer can label grants, so a run that finds records but no lock creates it. A marker for each live record would have doubled a file's storage, and could not be written atomically with its record.
- **Test.** `TestApplyKeepsARevokeWhoseRecordWasPurged`, `TestPurgeLeavesATombstoneOnlyForARevocationByOthers`
- **Cost.** Up to four reads and a write for each purged record with an owner. The tombstones of a file that is never applied again stay.
