# After a restore that undid an upgrade, no release could replay the export

- **Found by:** an independent model tester of the restore.
- **Symptom:** the old nodes refused the whole batch for the unknown field `deprovision`.
- **Cause:** the replay ignored the cluster's format.
- **Fix:** it reads the format, converts `deprovision` to the writes of format 2, and omits other later kinds, whose derived suspensions and removals are in the
  export.
- **Sibling:** an independent model tester of the operator's tools found the same for two fields of format 4. The replay now clears them, so a certificate's serial number is then revoked for every authority.
- **Cost:** the replay needs the newer binary.
- **Tests:** `TestReplayRepeatsChangesOfUsers`, `TestReplaySendsNoFieldOfFormat4ToAnEarlierFormat`.
