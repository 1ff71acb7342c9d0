# Below format 4, the replay dropped the records of imports

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** after a restore that undid an upgrade, `replay-audit` succeeded, and a repeated import revived a revoked row.
- **Cause:** earlier formats lack `RecordImport`, and the replay silently omitted it.
- **Fix:** there, it imports each revoked row and revokes it again, after a placeholder that raises the import horizon. A later run finds the rows of an interrupted one in the audit log.
- **Cost:** the rows exist for a moment, so this runs only during the quarantine, and `accept-grants --without-replay` after an interrupted run would reinstate them.
  After the quarantine, or for a row whose group was lost, the replay fails and says so.
- **Tests:** `internal/ops/backup/replay_downgrade_test.go`.
