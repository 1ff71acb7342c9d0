# One flipped bit in a MANIFEST revived a revoked grant

- **Found by:** an independent model tester of storage.
- **Symptom:** the replica resumed as current and allowed the grant, and a rejoin copied its state.
- **Cause:** Pebble takes a damaged record for the end of the file. The first record has the tables but no last sequence number, so old values shadowed the replayed ones.
- **Fix:** every open and export first inspects the database read-only. It requires two valid records, and tables below the next sequence number. A writable open would delete the tables that the MANIFEST omits.
- **Cost:** a second replay of the log store's WAL at each start.
- **Tests:** `TestDamageWithValidTableChecksumsIsCorruption`, `TestOpenDetectsResetSequenceNumber`, `TestInspectionAcceptsEveryIntactStore`.

The first test damaged the last record and found no corruption. That is right: a longer prefix is a valid earlier state, which the log replays.
