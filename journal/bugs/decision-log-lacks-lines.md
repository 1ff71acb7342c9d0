# The decision log was not synced, and lacked failed checks

- **Found by:** a model that reviewed the manual of version 0.5.0.
- **Symptom:** a power loss removed up to half a minute of lines without a trace. A failed batch, and a failed check of an adapter or of `net/http`, had no line.
- **Cause:** the writer never synced, and `DecideChecks` returned an error before it recorded the checks.
- **Fix:** each flush syncs the file, and the directory after a rotation. A failed call logs its reason for each of its checks. A slow disk still drops lines and counts them, because the alternative is to fail valid checks.
- **Cost:** up to ten syncs a second in each process, off the path of checks.
- **Test:** `TestFlushSyncsTheLinesThatItHasWritten`, `TestDecisionLogHasTheChecksOfAFailedCall`.
