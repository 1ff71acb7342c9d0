# A session outlived the role of its caller

- **Found by:** a model that reviewed the documented limits.
- **Symptom:** a session continued for the grace period after its caller had lost the checker role or the scope.
- **Cause:** the client treated `PERMISSION_DENIED` as an outage.
- **Fix:** the refusal of the stream makes the session poll, and that refusal of a check ends it. The caller's other sessions continue.
- **Test:** `TestSessionEndsWithTheRoleOfItsCaller`.
