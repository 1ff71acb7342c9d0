# A token under a new name approved the request of its linked certificate

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the token's `sub` equalled the `externalId` of the SCIM user to which the certificate was linked, and it still counted as another person.
- **Cause:** `GetIdentity` collected the IDs of one subject, not of its person.
- **Fix:** from format 6, `followUserIDs` collects those of all subjects, and of each person that a token ID connects. Approvals, suspensions, reinstatements and offboardings share it.
- **Cost:** comparing two approvers reads each subject of their people.
- **Test:** `TestTokenIDConnectsItsSubjectToTheLinkedSubjectsOfItsPerson` and `TestEveryKeyLeadsToTheWholePersonInAnyOrderOfWritesAndUpgrades` in `internal/state/writes/provisioning`.
