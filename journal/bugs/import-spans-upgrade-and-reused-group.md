# Open: an import that resumes after the upgrade fills a group whose name was reused before it

Found by a model that tested the operator's tools of version 0.6.0 across an upgrade.

- **Symptom.** An import was interrupted in format 5, and one of its groups was deleted and created again. The import resumed in format 6, and added the former group's members to the new one.
- **Cause.** Only format 6 [stores an import block](resumed-import-gives-access-to-reused-name.md) when a group is deleted.
- **Why it is open.** Format 5 must apply as in version 0.5.0, so its deletion cannot store a block. Three other fixes were examined, and none was built. Blocking every reused name at the rise to format 6 would refuse valid rows for groups that were reused before any import, until the last expiry of any import. Blocking only later reuses needs the index at which the import began, which only a scan of all import keys in one log entry can give. The command could compare a group's creation with its first imported row, but would then also refuse a group that an operator has created because the first run lacked it. The upgrade steps say to finish imports first.
- **Test.** `TestKnownIssueResumedImportFillsAGroupWhoseNameWasReusedInFormat5` is expected to fail.
