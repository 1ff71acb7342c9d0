# A second version of an entry was applied

**Found by** a model that ran simulator seeds on the [sync leases](../decisions/sync-leases.md).

**How it showed.** After a leader resumed from a young image, a check replica applied an entry that was never committed. Scripted variants with a slow disk forked the voters' log.

**Cause.** Entries of one index and term were compared only in direct appends, and only once they were on disk.

**Fix.** Relayed appends and acknowledgements carry the log's hash too, and the comparison includes unsaved entries.

**Cost.** An entry can be hashed twice. The time was not measured.

**Tests.** `TestSecondVersionOfAnEntryIsNeverApplied` and `TestLateAcknowledgementCommitsNoEntryOfAnImage`.
