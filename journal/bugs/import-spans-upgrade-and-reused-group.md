# Open: an import that resumes after the upgrade fills a group whose name was reused before it

Found by a model that tested the operator's tools of version 0.6.0 across an upgrade.

- **Symptom.** An import was interrupted in format 5, and one of its groups was deleted and created again. The import resumed in format 6, and added the former group's members to the new one.
- **Cause.** Only format 6 [stores an import block](resumed-import-gives-access-to-reused-name.md) when a group is deleted.
- **Why it is open.** Format 5 must apply as in version 0.5.0, so its deletion cannot store a block. The rise to format 6 would have to examine every group. That was not tried. The upgrade steps say to finish imports first.
- **Test.** `TestKnownIssueResumedImportFillsAGroupWhoseNameWasReusedInFormat5` is expected to fail.
