# A start on a disk without free inodes panicked

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** in about 1 of 40 starts, the replica ended with a panic in Pebble instead of "no space left on device". The disk stayed intact.
- **Cause:** the flush in `pebble.Open` started a compaction of the log store. When `Open` then failed, it closed the file cache that the compaction used.
- **Fix:** the log store uses the scheduler of the state store, without pacing. That scheduler starts no compaction until `Open` has returned.
- **Test:** `TestFailingOpenOfTheLogStartsNoCompaction`.
