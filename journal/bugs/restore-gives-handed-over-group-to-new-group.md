# After a restore, a new SCIM group got the grants of a handed-over one

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** the backup had the stored group `sre` without an entry. The provider then created `sre`, renamed it, and created another `sre`. After the restore, the push gave the stored group to that one.
- **Cause:** the replay renamed only entries that the backup had.
- **Fix:** it creates each lost entry again whose stored group the cluster has without an entry, under its ID and its last name.
- **Cost:** one or two queries for each group that the lost history created.
- **Test:** `TestReplayRecreatesTheEntryOfAHandedOverGroup`.
