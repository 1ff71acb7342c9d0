# A person stayed admitted after it had gained a suspended name

- **Found by:** a model that tested version 0.6.0, before its release.
- **Symptom:** an admin suspended a name, and SCIM then created a user for it with another user's `externalId`. They were one person, but the other user kept its access.
- **Cause:** a suspension was extended only when two stored people merged, and a name alone has no stored person.
- **Fix:** a suspended name that no user has had extends its suspension to the person that gains it, by a creation or a rename.
- **Test:** `TestSecondUserUnderASuspendedNameSuspendsItsPerson`.
