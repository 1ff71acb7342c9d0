# After two restores, the export in between could not be replayed

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** with over 128 MiB of audit records between two backups, the replay said that the export had nothing that the cluster lacked. A grant that it revoked allowed again.
- **Cause:** a record counted as shared if the cluster had evicted its own of that sequence.
- **Fix:** a data loss in the export is the fork if the cluster's next record links to the same previous security record. Evicted records may have written any SCIM entry, so the replay then compares all entries with the export.
- **Cost:** in that case, it lists the whole directory. It cannot tell apart two clusters whose security records were equal up to the fork.
- **Test:** `TestReplayFindsAForkAmongEvictedRecords`.
