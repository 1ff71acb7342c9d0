# A second account of a user from before format 5 was another person

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** SCIM created a user under version 0.4.0, and after the upgrade a second one with the same generated `externalId`. A suspension of one missed the other, and each could approve the other's request.
- **Cause:** only stored people had a reference from their external ID, and the migration to format 5 stored only the users that already shared one.
- **Fix:** the data migration of format 6 (`person_repair.go`) stores a person for each user whose external ID identifies one, and joins it with the person that has that ID. A lookup in the directory at run time was rejected, because it scans, and a scan misses the changes of its own transaction.
- **Cost:** two accounts that format 5 has both stored as separate people stay separate, because the state cannot tell that from an admin's `person unlink`. The migration joins at most 32 users to one person.
- **Test:** `TestEveryKeyLeadsToTheWholePersonInAnyOrderOfWritesAndUpgrades` and `TestRepairExtendsTheSuspensionsThatFormat5Missed` in `internal/state/writes/provisioning`.
