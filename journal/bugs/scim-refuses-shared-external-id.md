# SCIM refused a second user with the same `externalId`

Found by an independent model tester of other products' public bug reports.

- **Symptom.** The second user got 409, so it could sign in but never be offboarded.
- **Cause.** The ID was a unique key, and Entra ID's default for it is not unique.
- **Fix.** From format 4, further users are filed under the ID and their own, and a filter returns all.
- **Test.** `TestUsersCanShareAnExternalID`
