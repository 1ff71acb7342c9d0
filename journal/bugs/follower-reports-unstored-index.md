# A follower that stored nothing kept `GrantdLogNotCopied` silent

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a follower whose prefix was refused restarted every 5 s, and raised the copied index each time. So did each run of `--once` during an outage of the storage.
- **Cause:** every request for the log counted as a report of the copy, unless an upload of that process had already failed.
- **Fix:** requests for an unpublished or damaged generation do not count, nor do any of a follower with `--upload`. That one reports an index separately, once the bucket has the log up to it and a backup that this log continues.
- **Cost:** one more request a second.
- **Test:** `TestUpload`, in `checkCopiedIndex`.
