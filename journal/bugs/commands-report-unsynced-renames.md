# Commands reported files as written before their renames were durable

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after a power loss within seconds, `init`, the node commands and `authority rotate` had lost their last rename, such as that of `ca.key` or of a trust record.
- **Cause:** they synced each file, but not its directory.
- **Fix:** the renames, removals and new directories of the deployment, the recovery and the stored sign-in go through package `durable`, and a new key or certificate syncs its directory.
- **Cost:** one or two more syncs for each file.
- **Test:** a power loss of an ext4 file system on a loop device, which needs root and is not in the project's suite. `TestFileMovesThroughNewDirectories` covers only the results of the new functions.
