# The push revoked the grants of a recreated user

- **Found by:** an independent model tester of the replay.
- **Symptom:** with subjects from `externalId`, the provider gave a lost user's name to a new hire during the outage. Pushing the new hire ended the other's grants.
- **Cause:** a regression of [the recreation of lost users](restore-forgets-active-user.md). The push matched the entry by its outdated name, and changed its subject.
- **Fix:** with such subjects, no `userName` filter matches an active incomplete entry. A creation takes over the entry of its subject, and renames an incomplete one that has its name.
- **Cost:** one query for each creation. Until its push, the provider finds such a user only by ID, by `externalId` or in a full list.
- **Tests:** `TestPushByNameKeepsTheSubjectOfARecreatedUser`.
