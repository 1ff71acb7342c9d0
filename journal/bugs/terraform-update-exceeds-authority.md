# A Terraform update left neither object

Found by a model that reviewed the known issues of version 0.5.0.

- **Symptom.** A caller that could remove an object but not create its successor did only the first.
- **Cause.** The trial in memory ran as an admin.
- **Fix.** It runs with the caller's roles, and the administrators of the groups that the item names.
- **Test.** `TestResourcesKeepTrackOfTheirOwnObjects`
