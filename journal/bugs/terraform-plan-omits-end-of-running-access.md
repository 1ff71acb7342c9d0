# A Terraform plan did not warn that removing a requester ends running access

Found by a model that tested version 0.5.0.

- **Symptom.** The plan showed an ordinary update.
- **Cause.** Only replacements had an effect, and only they were reported.
- **Fix.** The removal of a requester has an effect, and the provider reports every effect, including those of deletions.
- **Test.** `TestResourcesKeepTrackOfTheirOwnObjects`
