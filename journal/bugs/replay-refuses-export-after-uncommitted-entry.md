# `replay-audit` refused the export if a surviving log ended with an uncommitted write

- **Found by:** an independent model tester of the restore.
- **Symptom:** after `accept-data-loss`, an intact export "does not continue the cluster's audit log", so revoked grants returned.
- **Cause:** the cold start commits the survivor's uncommitted entries, so the histories fork before the data-loss record. The replay required the fork to be
  that record.
- **Fix:** a fork is accepted at any record with an equal `previous_hash` that a data-loss record follows. Two clusters with equal names have equal first
  records, so the shared part must end with a write, or both sides must have evidence of one cluster ID.
- **Cost:** the replay reads the cluster's audit log from the fork to its end.
- **Rejected:** accepting any equal, nonempty `previous_hash`: the export of another cluster would then have revoked every grant as unacknowledged.
- **Tests:** `TestReplayRevokesWhatUncommittedEntriesCreated`, `TestReplayRefusesAForkThatNoDataLossExplains`.

The tester's script passes with `--any-end`, which [`audit verify` now needs](audit-verify-accepts-cut-export.md) without a last hash.
