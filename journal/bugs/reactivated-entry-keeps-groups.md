# A new hire with a leaver's entry had the leaver's groups

- **Found by:** a model that reviewed the known issues of version 0.5.0.
- **Symptom:** a provider gave a leaver's SCIM entry and `externalId` to a new hire. The new hire joined the leaver's assigned groups, and the leaver's certificate worked again.
- **Cause:** an activation made the groups dormant and refused earlier credentials only if the `externalId` changed.
- **Fix:** from format 6 every activation after a deactivation does both. `person confirm --returning` restores them, and now removes the undone reuse from memory, as a restart does.
- **Cost:** a person who returns from leave has no provisioned groups until an admin confirms the return, and must sign in again.
- **Test:** `TestReactivatedUserHasNoGroupAndNoEarlierCredentialUntilItIsConfirmed` in `internal/state/writes/provisioning`.
