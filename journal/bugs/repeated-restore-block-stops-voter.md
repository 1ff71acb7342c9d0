# Repeating the runbook's restore stopped a voter on which it had succeeded

Found by a model that tested the operator's tools of version 0.6.0.

- **Symptom.** After one voter's refusal, the block was run again on all voters. It stopped the restored ones, and `backup restore` refused their cluster ID, so they stayed stopped. On a new machine, it also moved the restored data directory away.
- **Cause.** The blocks "Restore each voter" and "Lower the floor" did not test whether the restore had completed.
- **Fix.** Both only start a voter whose `config.json` has the new cluster ID, which a restore writes as its last step, and say so. The command still refuses that ID. If it printed the earlier report instead, an operator who reused an ID would take that for a new restore.
- **Test.** `TestRepeatedRunbookBlockKeepsARestoredVoterRunning`.
- **Cost.** None.
