# A user of another domain separated two accounts that share an external ID

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a suspension missed the second account, or a deleted user returned without its suspension, if a user of another domain had the same text as its `externalId`.
- **Cause:** the references to people and to suspended users had one key for each text.
- **Fix:** from format 6 the key is `entity.GetExternalIDKey`, which two users share exactly if the ID makes them one person. Lookups still read the earlier key.
- **Test:** `TestUserOfAnotherDomainHidesNoSuspensionOfADeletedUser` and `TestEveryKeyLeadsToTheWholePersonInAnyOrderOfWritesAndUpgrades` in `internal/state/writes/provisioning`.
