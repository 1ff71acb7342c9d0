# Two removals reported access that had already ended

- **Found by:** an independent model tester of the promises.
- **Symptom:** `revoke_subject` counted a delegation whose parent the same batch had revoked, and `remove_member` in a deleted group reported a match. No check was wrong.
- **Cause:** cascades were ordered only by log index, and a deleted group's memberships stay until the purge.
- **Fix:** from format 4, a revocation stores its position in the entry, and a removal from a deleted group matches nothing.
- **Cost:** 2 to 4 bytes for each revocation.
- **Tests:** `internal/state/removals/ended_access_test.go`.
