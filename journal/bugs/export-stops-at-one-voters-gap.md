# One voter's gap ended an audit export

- **Found by:** an independent model tester of the operations.
- **Symptom:** `CURSOR_EXPIRED`, although four voters had every record.
- **Cause:** the SDK did not count `OVER_BUDGET` as a gap of one replica.
- **Fix:** it does, and after `CURSOR_EXPIRED` it asks the others for a complete page.
- **Cost:** up to five more reads before that error.
- **Rejected:** a retryable error, with which `--follow` would wait forever if no voter has the records.
- **Tests:** `TestExportAsksAnotherVoterForDroppedRecords`.
