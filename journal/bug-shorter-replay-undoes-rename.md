# The replay of a shorter export undid a repeated rename

- **Found by:** an independent model tester of the tools and connectors.
- **Symptom:** a copy that ended before a group's rename was replayed after the complete export. The group got its old name back, and the push gave a later group of that name its grants.
- **Cause:** each run set the last name in its own export.
- **Fix:** a run records in receipts the lost versions that had another name than the last. A later run skips an entry whose last version is among them. This covers users too.
- **Cost:** 16 bytes of a receipt for each such version.
- **Test:** `TestReplayOfAShorterExportUndoesNoRename`.
