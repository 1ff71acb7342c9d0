# A merge of two people lost the `externalId` of a deleted user

- **Found by:** a model that tested the fixes of people in version 0.6.0. One of those fixes had caused the case of the new hire.
- **Symptom:** SCIM deleted a leaver, and gave its linked sign-in to a new hire who already had a user. When the leaver returned with its `externalId`, it was another person and escaped its suspension. `person link` with a deleted user had the same effect.
- **Cause:** a merge deletes one person's ID, and `putPerson` records the remaining ID only for the external IDs of present users.
- **Fix:** from format 6, a merge with an earlier holder keeps that holder's ID. Every merge, and `--new-hire`, also moves the external IDs of the deleted users whose subjects the person still has (`moveFormerExternalIDs`).
- **Still open:** if another user has taken the deleted user's name, nothing leads from the person to that `externalId`, so a merge that deletes the person's ID loses it, as `person link` can.
  A full fix needs a stored reference from the deleted ID to the remaining one, which was not built.
- **Cost:** the new hire's person ID changes at the merge, and again with `--new-hire`.
- **Tests:** `TestExternalIDOfADeletedUserOutlastsAMerge`, and the expected failure `TestKnownIssueLinkLosesTheExternalIDOfADeletedUserWhoseNameWasReused`.
