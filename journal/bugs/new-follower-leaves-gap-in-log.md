# Open: the bucket keeps a gap in the log after the loss of the follower's directory

Found by a model that tested the operator's tools of version 0.6.0.

- **Symptom.** A follower with an empty directory continued the bucket. A restore with `--until` a time between the last upload and the new backup was refused, although the voters still had those entries. The latest state could be restored.
- **Cause.** The new directory starts with a new backup, and the follower extends only the generations that it has.
- **Why it is open.** The follower would have to continue a generation that only the bucket has. No fix was tried.
- **Test.** `checkKnownIssueNewDirectoryLeavesAGap`, in `TestUpload`, is expected to fail.
