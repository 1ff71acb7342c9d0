# A restore did not sync the audit segments that it linked

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after a power loss soon after the copy and the restore, all segments had 0 bytes.
- **Cause:** `linkOrCopySegment` synced only a file that it copied, and the tools that copy a directory to the machine do not sync.
- **Fix:** it syncs each linked file.
- **Test:** a power loss of an ext4 file system on a loop device, which needs root and is not in the project's suite.
