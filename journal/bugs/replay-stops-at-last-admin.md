# `replay-audit` stopped at the removal of the last admin

- **Found by:** an independent model tester of the restore.
- **Symptom:** later batches were skipped without a message, and the runbook's remedy changed nothing.
- **Cause:** the replay returned at the first refusal, and removed an admin role that the lost history had given back.
- **Fix:** every batch runs, and the refusals are reported together. The removal of an admin role that the export gives back is omitted. A lost suspension of
  the recovery subject is reported instead of locking the operator out.
- **Cost:** none.
- **Tests:** `TestReplayKeepsAnAdminThatGotTheRoleBack`, `TestRefusedRepetitionStopsNoOther`.
- **Review:** a new independent model tester found that a repeated `deprovision` could still suspend the recovery subject:
  `TestReplayDoesNotDeprovisionTheRecoverySubject`.
