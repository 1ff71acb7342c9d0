# The upgrade joined two accounts without extending the suspension of one

- **Found by:** a model that reviewed the known issues of version 0.5.0.
- **Symptom:** the other account of a suspended person kept its access. A token with the `externalId` of a user that version 0.4.0 had suspended also worked under another name.
- **Cause:** the migration to format 5 extended no suspension across accounts, and stored no token IDs in a suspension.
- **Fix:** the migration of format 6 does both.
- **Test:** `TestRepairRefusesTheRenamedTokenOfAnEarlierSuspension` and `TestRepairExtendsTheSuspensionsThatFormat5Missed` in `internal/state/writes/provisioning`.
