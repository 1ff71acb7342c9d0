# A list showed a revoked grant as unrevoked when the floor jumped

- **Found by:** an independent model tester of the promises, once, after a jump of three hours.
- **Symptom:** `revoked_index` was 0 for a grant that was revoked and had expired. No check was wrong.
- **Cause:** a query reads grants from a snapshot and revocations from the live index. Reclamation waits a minute for it, but measures that by the floor.
- **Fix:** the index publishes the latest expiry that it has freed. A query for which such a grant still exists fails with `LAGGING`.
- **Cost:** a retry of the queries that overlap such a jump.
- **Test:** `TestReadFromBeforeAJumpOfTheFloorOmitsNoRevocation`.
