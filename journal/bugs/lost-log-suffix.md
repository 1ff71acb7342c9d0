# One flipped bit in a log store lost an acknowledged revoke

- **Found by:** an independent model tester of disks.
- **Symptom:** the disk mark proved the disk current, and its replica voted without its last entry.
- **Cause:** Pebble dropped a table but kept a later write of the metadata. Every prefix of the log is a valid hash chain.
- **Fix:** the [inspection of the MANIFEST](manifest-bit.md), and from format 4 the log's last position in each write of the metadata.
- **Cost:** about 45 bytes in each write.
- **Tests:** `TestLostLogWriteBeforeCurrentMetadataIsCorruption`.
