# The repetition of one part of a bundle gained actions

- **Found by:** an independent model tester of the latest fixes.
- **Symptom:** a bundle had `read` on `db/**`. After its entitlement gained `drop`, `requests repeat --resource 'db/**'` got that too.
- **Cause:** the command copied no actions of a bundle, and an empty list means all that the entitlement allows.
- **Fix:** it copies those of the narrowest earlier part that covers `--resource`, from the retained request or the audit log.
- **Cost:** the command needs `--action` for a resource that no earlier part covers, or if the entitlement has lost one of the actions.
- **Test:** `TestRepeatedPartOfABundleKeepsItsActions`.
