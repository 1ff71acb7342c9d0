# The replay of a shorter export undid a repeated rename

- **Found by:** an independent model tester of the tools and connectors.
- **Symptom:** a copy that ended before a group's rename was replayed after the complete export. The group got its old name back, and the push gave a later group of that name its grants.
- **Cause:** each run set the last name in its own export.
- **Fix:** a run records in receipts the time floor of each renamed entry's last version, and a later run skips older versions. This covers users too.
- **First attempt:** the receipts listed the superseded versions. A model tester of the fixes showed that they do not match after two restores, because each history has its own revisions.
- **Cost:** 16 bytes of a receipt for each renamed entry. The order of two histories is wrong if the earlier one's clocks ran ahead of the later one's renames.
- **Tests:** `TestReplayOfAShorterExportUndoesNoRename`, `TestReplayOfAnEarlierHistoryUndoesNoRename`.
