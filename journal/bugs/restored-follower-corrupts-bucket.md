# A follower that was restored from a snapshot made the prefix unusable

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** it fetched audit records again with the boundaries of another voter, and uploaded them over and beside the old objects. Restores and searches failed with "overlap another segment".
- **Cause:** only an empty directory compared its segments with those of the bucket. The parts of a log file were continued by their byte offsets, which can differ too.
- **Fix:** the uploader stores only the records that no intact object has, and begins the last log file again after each start.
- **Test:** `TestUpload`, in `checkRestoredDirectory`.
