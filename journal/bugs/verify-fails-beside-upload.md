# `backup verify` of a bucket failed while the follower ran

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** if the follower closed a log file meanwhile, the command reported an intact archive as damaged.
- **Cause:** the follower deleted parts that the command had listed and read later.
- **Fix:** the whole file replaces a deleted part, in the scan and while the entries are applied. The hash at the end of the replaced range authenticates it.
- **Test:** `TestUpload`, in `checkVerificationBesideUpload`.
