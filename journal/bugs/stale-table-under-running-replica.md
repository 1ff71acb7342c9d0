# A running replica answered from a table with earlier contents

Found by an independent model tester of the disk fixes.

- **Symptom.** A table of outcomes got the bytes of an earlier one. The replica executed a retry again and allowed a revoked grant, until the comparison with three other voters stopped it.
- **Cause.** Pebble keeps a block's checksum in the block, so it is valid in any file, and tables were verified only at an open or an export.
- **Fix.** The store keeps a CRC-32C of each 4 KiB of its tables in memory, from their write or their first read. Every read, compaction and export verifies it, and a mismatch is corruption.
- **Cost.** 1 MB of memory for each GB of tables. A read that misses the cache also reads the rest of its first and last page.
- **Test.** `TestRunningStoreReadsNoStaleTable`, `TestChecksumFSRefusesExactlyTheChangedPage`.
