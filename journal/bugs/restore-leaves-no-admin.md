# A restore could end without an admin

- **Found by:** an independent model tester of operations.
- **Symptom:** the replay removed the only lasting admin, and the runbook then deleted the recovery key.
- **Cause:** the recovery subject counted as another admin.
- **Fix:** from format 4 it does not during the quarantine, so the replay names the refused removal.
- **Cost:** none.
- **Tests:** `TestRecoverySubjectDoesNotCountAsAnotherAdmin`.
