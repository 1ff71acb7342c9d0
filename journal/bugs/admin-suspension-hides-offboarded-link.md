# After an admin's suspension of a leaver, a new hire under its linked sign-in needed no confirmation

- **Found by:** a model that tested the fixes of people in version 0.6.0.
- **Symptom:** an admin suspended a leaver, and SCIM offboarded it. SCIM then gave its linked sign-in to a new hire. `reinstate-subject` for the new hire gave it the leaver's roles, and reinstated the leaver's certificate.
- **Cause:** `classifySubject` recognized an offboarded link only by SCIM's suspension, which an admin's replaces.
- **Fix:** an admin's suspension of a linked subject counts as an offboarding if its holder has no active user and may have had one (`hasOffboardingSuspension`). The rights become dormant, and the links wait for `person confirm`.
- **Cost:** a suspended person from before format 6, whose links are not recorded, needs a confirmation even for its first SCIM user.
- **Tests:** `TestUserOfAnOffboardedLinkNeedsAConfirmationAfterAnAdminSuspension`, `TestUserOfASuspendedLinkWithoutAnOffboardingNeedsNoConfirmation`.
