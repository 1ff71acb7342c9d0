# One refused deny rule also blocked the replacement of a tainted one

- **Found by:** a model that tested the [check of tainted rules](tainted-rule-name-passes-to-another-resource.md), which had caused it.
- **Symptom:** a tainted rule was renamed, and a new rule took its former name through a value that the plan did not know. Terraform destroyed the tainted rule, and then created neither.
- **Cause:** a claim of a name that was refused still counted as the plan's one creation.
- **Fix:** only an accepted claim counts.
- **Test:** `TestRefusedClaimOfANameBlocksNoOtherCreation`
