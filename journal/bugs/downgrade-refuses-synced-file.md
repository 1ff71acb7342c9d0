# The third release refused a synced configuration

Found by an independent model tester of the operator's tools.

- **Symptom.** After `node sync` in format 4, that release could not restore the backup from before the upgrade.
- **Cause.** It refuses unknown fields, and `nodes_as_of` is new.
- **Fix.** The released binary cannot change, and its error names the field. The runbook's way back now says to remove it.
- **Cost.** One edit on each voter in a downgrade.
- **Test.** None.
