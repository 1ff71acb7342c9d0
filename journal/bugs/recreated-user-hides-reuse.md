# A recreated user hid the reuse of its name

- **Found by:** an independent model tester of the replay.
- **Symptom:** SCIM replaced `dana` with a new hire after the export's end. After the replay and the push, the new hire had the leaver's role, and the leaver's certificate was accepted.
- **Cause:** a regression of [the recreation of lost users](restore-forgets-active-user.md). The push updated an active entry, whose new external ID counted as the same person's.
- **Fix:** another external ID on an incomplete entry is a reuse, also in a later replay. The entry stays incomplete until a request has `externalId`.
- **Cost:** a recreated user whose own external ID changes before its first push loses its roles, grants and credentials.
- **Tests:** `TestAnotherExternalIDGivesARecreatedUserToAnotherPerson`, `TestLaterRequestWithAnotherExternalIDReusesARecreatedUser`.
