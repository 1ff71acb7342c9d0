# A suspension of a deleted account from before format 5 missed the present one

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the provider deleted a user and created it under another name with the same `externalId`, both under version 0.4.0. A later suspension of the former name matched nothing.
- **Cause:** `FindPerson` followed a former subject only by its entry ID.
- **Fix:** from format 6 it also follows the external ID in the subject's history.
- **Test:** `TestEveryKeyLeadsToTheWholePersonInAnyOrderOfWritesAndUpgrades` and `TestRepairExtendsTheSuspensionsThatFormat5Missed` in `internal/state/writes/provisioning`.
