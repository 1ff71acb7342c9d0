# The bucket kept a gap in the log after the loss of the follower's directory

Found by a model that tested the operator's tools of version 0.6.0.

- **Symptom.** A follower with an empty directory continued the bucket. A restore with `--until` a time between the last upload and the new backup was refused, although the voters still had those entries. The latest state could be restored.
- **Cause.** The new directory starts with a new backup, and the follower extended only the generations that it had.
- **Fix.** The follower reads the end of the bucket's last generation, fetches the entries from there to its own first backup, and adds them to that generation as new objects. It does so beside its other work, so the first backup does not wait.
- **Test.** `checkNewDirectoryFillsTheLogGap`, in `TestUpload`.
- **Cost.** A new directory downloads one log object, and uploads the entries of the gap.
- **Remains.** Only the run that joins the bucket fills the gap, so one that is stopped before then leaves it.
