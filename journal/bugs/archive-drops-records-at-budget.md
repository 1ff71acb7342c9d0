# The audit archive dropped records at its disk budget

- **Found by:** a model that read the manual, which states that limit.
- **Symptom:** records were dropped before their 90 days while half of the disk was free, and while new grants were accepted.
- **Cause:** the default budget was half of the file system, and the archive gave up its space before any grant was refused.
- **Fix:** by default, the archive grows until the disk reserve makes the replica refuse grants. It drops records only when less than half of that reserve is available.
- **Cost:** on disks that are too small, new grants stop until the operator adds space or shortens the retention. An alert precedes that.
- **Remains,** as trade-offs:
  - Beyond an explicit `audit_archive_max_mib`, or on a disk that fills further, the oldest records are dropped, because revocations need the space. Every search and export names the gap.
    One or two full voters stop no grant, so they can drop records that the others keep.
  - Backups lack the archive, which would add up to 215 GB to each. The manual has it copied separately.
- **Tests:** `TestDefaultArchiveDropsNoRecordWhileGrantsAreAccepted`. `TestKnownIssueBudgetDropsRecordsBeforeTheirAge` is expected to fail.
