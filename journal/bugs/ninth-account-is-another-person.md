# SCIM made another person of a ninth account

- **Found by:** a model that reviewed the known issues of version 0.5.0.
- **Symptom:** suspensions and the rule against self-approval missed that account.
- **Cause:** `planMerges` and `storePerson` skipped the merge at the limit of 8 subjects.
- **Fix:** from format 6 the SCIM write is refused. A former name that an admin has reinstated is no longer dropped from its person.
- **Cost:** a provider that gives nine users one `externalId` by mistake gets an error for the ninth.
- **Test:** `TestUserBeyondTheSubjectsOfItsPersonIsRefused` in `internal/state/writes/provisioning`.
