# A misplaced block of grants made every start panic

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a block with a valid checksum had replaced another in the grants table. Every start ended with `is added out of ID order`, until an operator emptied the disk.
- **Cause:** the check index is built while the store opens, before its digest is verified, and the index panics on a grant that is out of order.
- **Fix:** `scanRecords` returns `kv.ErrCorrupt` for a key that has the wrong length, is outside its range or does not ascend. The replica then opens as empty and rejoins.
  The load of an image that is still arriving uses the same function.
- **Test:** `TestOpenReportsMisplacedGrantKeysAsCorruption`.
