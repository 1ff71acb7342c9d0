# Open: after two restores, a change that no export has leaves a former name

- **Found by:** a model, by reading the replay. It was reproduced on the state machine, for groups.
- **Symptom:** `sre` is created between two backups. After the restore of the older one and before the push, the provider renames it to `dba`, and creates another `sre`.
  After the restore of the newer backup, a push gives the new `sre` the old entry.
- **Cause:** the cluster in between lacked the entry, so it never accepted the change. Its export is the same as if `sre` had kept its name and `dba` were new.
- **Extent:** by reading, it also affects a user that the first replay did not create again.
- **Failed attempt:** deleting every restored group whose ID that export lacks. It fixes this case, but also ends the grants of each unchanged group from between the backups,
  which the second restore is meant to recover. Three cases of `TestReplayDeletesAGroupWhoseRecreatedEntryReleasedItsName` failed.
- **Test:** `TestKnownIssueRenameThatNoExportHasGivesANewGroupOldGrants` is expected to fail.
