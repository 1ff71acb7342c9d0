# The assignments of inactive users had no quota

- **Found by:** a model that read the journal.
- **Symptom:** a SCIM token could store 4,096 assignments for each of 250,000 inactive users.
- **Cause:** only memberships were charged.
- **Fix:** from format 4, the directory counts the assignments of inactive and suspended users, and a new assignment needs room for them in the provisioner's quota.
- **Cost:** leavers who are never deleted use quota. Earlier assignments count only from their user's next one.
- **Sibling:** an inactive user's assignment to a deleted group counted until that user was deleted, as an independent model tester found. The group's purge now deletes its assignments one by one, an hour after the deletion, when it also frees the quota of its memberships.
- **Rejected:** counting every assignment, because those to groups that earlier formats deleted would use up the quota for good.
- **Tests:** `internal/integration/scim/assignment_quota_test.go`.
