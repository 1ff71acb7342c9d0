# Open: a corrected `externalId` suspends the certificate of a user who has not started yet

- **Found by:** a model that tested the [offboarding after a correction](correction-leaves-leavers-certificate.md), which causes it.
- **Symptom:** a user that was created inactive has a linked certificate, and shares its `externalId` with an active user by mistake. The correction suspends the certificate, and the first activation does not reinstate it.
- **Why it is open:** the record of such suspensions was [undone](inactive-user-leaves-links-working.md). The offboarding stays, because a leaver's working certificate is worse, and `reinstate-subject` repairs this case.
- **Test:** `TestKnownIssueFirstActivationLeavesASeparatedLinkSuspended`
