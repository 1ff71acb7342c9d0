# A new follower exited if the storage failed once more as it returned

- **Found by:** a model that tested the changes since version 0.5.0. No release has the bug.
- **Symptom:** `backup follow --upload` had started with an empty directory during an outage of the storage. It read the bucket's manifest, failed to list the audit archive, and exited.
- **Cause:** only the first of those requests was in the repeated step.
- **Fix:** the repeated step has all of them, and the log is copied until it succeeds.
- **Test:** `TestUpload`, scenario "a new directory outlasts a second outage".
