# After two restores, a new group got the grants of a renamed one

- **Found by:** an independent model tester of the fixes.
- **Symptom:** `sre` was created between two backups. After the restore of the older one, the push created it under another ID, and its name passed to a new group. After the restore of the newer one, the push gave the new group the restored entry.
- **Cause:** the replay matched groups only by entry ID.
- **Fix:** it deletes a group that the cluster wrote after the fork, whose ID the export lacks, and whose name a group of the export has released. A rename could give the grants to another group, because an equal name proves no identity.
- **Cost:** that group's grants end. The cluster that was restored from the older backup lacked them too.
- **Sibling:** if the earlier export renamed the group to the released name and was replayed last, the entry survived. The receipts of an export with a data loss now list each released name with its position,
  and a later run deletes a group whose last version has such a name from an earlier position.
- **Tests:** `TestReplayDeletesAGroupWhoseRecreatedEntryReleasedItsName`, `TestReplayOfTheEarlierExportGivesNoGroupAReleasedName`, `TestNoEntryKeepsAFormerNameAfterTwoRestores`.
