# Old records of the scopes blocked a recovery

An independent model tester of the server's fixes found it.

- **Symptom.** After the disks were restored from before a new `grantd-group` line, an admin with that group got no status, so `recover accept-data-loss` could not start. `doctor` reported a quarantine, also if only one file was wider.
- **Cause.** The status was judged by [the recorded scopes](restored-file-widens-scope.md), which cannot change without a quorum. It was a regression of that fix.
- **Fix.** Only the node's own file limits that call.
- **Cost.** A node with a wider file gives its status to the callers that only it accepts.
- **Test.** `TestRecordedScopesRefuseNoStatusCall`.
