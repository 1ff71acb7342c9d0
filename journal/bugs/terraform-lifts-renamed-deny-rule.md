# Terraform lifted a deny rule while it renamed it

Found by a model that reviewed the known issues of version 0.5.0.

- **Symptom.** The rule was destroyed before its replacement existed.
- **Cause.** A changed name required a replacement.
- **Fix.** It is an update, which puts the new rule and deletes the old one atomically. Only the configuration can order grants after rules.
- **Test.** `TestResourcesKeepTrackOfTheirOwnObjects`
