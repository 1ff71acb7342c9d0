# Open: repeating the runbook's restore stops a voter on which it had succeeded

Found by a model that tested the operator's tools of version 0.6.0.

- **Symptom.** After one voter's refusal, the block was run again on all voters. It stopped the restored ones, and `backup restore` refused their cluster ID, so they stayed stopped. No data was lost.
- **Cause.** The restore refuses the cluster ID of `config.json` before it looks for the receipt of a completed restore.
- **Why it is open.** No fix was tried, and it has no test. The runbook now says to repeat the block only where it was refused.
