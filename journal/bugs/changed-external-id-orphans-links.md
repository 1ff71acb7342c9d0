# An entry that passed to another person left its linked certificate working

- **Found by:** a model that tested version 0.6.0, before its release.
- **Symptom:** SCIM sent another generated `externalId` within 10 minutes of an activation. The earlier holder's linked certificate kept its access, and no later deactivation or suspension of the user reached it.
- **Cause:** only a deactivation offboarded the linked subjects, but this change also takes a person's last user.
- **Fix:** with the rule `ChangesOfPersonOffboardLinks`, it offboards them too.
- **Cost:** a certificate that was linked for the new holder in those minutes must be unlinked and reinstated.
- **Test:** `TestActiveEntryThatPassesToAnotherPersonOffboardsItsLinks`.
