# Refused writes hid other records from the archive's budget

- **Found by:** an independent model tester of disks.
- **Symptom:** an archive of 7.0 MB was reported as 0.9 MB.
- **Cause:** the uncompressed size of the refusals was subtracted from a compressed file.
- **Fix:** a segment with a successful write stores their compressed size. Earlier segments keep their value until they expire.
- **Cost:** refused writes are compressed twice.
- **Tests:** `TestRefusedWritesDoNotChangeTheChargedSize`.
