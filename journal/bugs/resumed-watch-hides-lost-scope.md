# A resumed watch silently omitted a scope that its caller had lost

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** if a scope was removed during a failover, the watch continued and never reported a revoke in that scope.
- **Cause:** a replica compared the caller's scopes only with those of the same stream.
- **Fix:** from format 6, a cursor ends with its watcher's scopes, and a watch that resumes without one of them gets `PERMISSION_DENIED`. Earlier cursors still work. Scopes of over 1 KiB together are stored as digests, so replacing one of those by a wider one also ends the watch.
- **Test:** `TestResumedWatchEndsOnlyIfItsCallerHasLostAScope`.
- **Cost:** a longer cursor, and a heartbeat of its own for each scoped watcher.
