# A corrected `externalId` left the certificate of a user who had not started yet suspended

- **Found by:** a model that tested the [offboarding after a correction](correction-leaves-leavers-certificate.md), which caused it.
- **Symptom:** a user that was created inactive had a linked certificate, and shared its `externalId` with an active user by mistake. The correction suspended the certificate, and the first activation did not reinstate it.
- **Cause:** only a confirmation reinstated linked subjects, and a first activation needs none.
- **Fix:** if no user of the certificate has been active, its suspension is [marked to end with an activation](inactive-user-leaves-links-working.md).
- **Cost:** none.
- **Test:** `TestLinkedSubjectIsSuspendedWhileItsUsersAreInactive`.
