# A table with an earlier table's bytes gave a wrong allow

- **Found by:** an independent model tester of disks.
- **Symptom:** a removed action was allowed again, also on a replica that rejoined from that disk. Another table made every start panic.
- **Cause:** Pebble compares only a table's size with the MANIFEST, and a block's checksum is valid in any file.
- **Fix:** the inspection compares each table's first and last key, with their sequence numbers. From format 4 the state also has a digest, which an open, an export and an import verify.
- **Cost:** `BenchmarkLoad` with 3M grants on two cores, one run each on a shared machine: an open took 3.8 s instead of 2.8 s, and an export 7.3 s instead of 7.1 s. The CPU time per grant was within the noise (31 and 34 µs). Each overwrite or delete costs a read. In 90 simulated minutes of `BenchmarkChurn`, that raised the p99 of an apply from 2 to 3 ms to 9 to 10 ms in the two slowest periods, after reclamation had begun, and left the median at 0.2 ms.
- **Tests:** `TestDamageWithValidTableChecksumsIsCorruption`, `TestStateThatDiffersFromItsDigestIsNeitherOpenedNorCopied`, `TestIncrementalDigestEqualsAScan`.

| Alternative, rejected by reasoning | Why |
|---|---|
| Only the tables' bounds | The lowest level has sequence number 0, so two versions of one key have equal bounds. |
| A digest of every key | A range delete of listings, outcomes or audit records would read all that it removes. |
| Computing the digest when the format rises | Apply would stall. The scan at each start provides it instead. |
| Comparing this digest between replicas | They reclaim at different paces. They [compare outcomes](divergent-outcomes.md) instead. |
