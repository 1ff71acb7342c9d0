# The assignments of inactive users had no quota

- **Found by:** a model that read the journal.
- **Symptom:** a SCIM token could store 4,096 assignments for each of 250,000 inactive users.
- **Cause:** only memberships were charged.
- **Fix:** from format 4, the directory counts the assignments of inactive and suspended users, and a new assignment needs room for them in the provisioner's quota.
- **Cost:** leavers who are never deleted use quota. Earlier assignments count only from their user's next one. An active user's assignment to a deleted group is still not counted.
- **Remains:** an inactive user's assignment to a deleted group counts until that user is deleted or activated, as an independent model tester found, because a group's deletion must not visit its members.
  `TestKnownIssueInactiveAssignmentToADeletedGroupUsesQuota` is expected to fail.
- **Rejected:** counting every assignment, because those to deleted groups would use up the quota over the years.
- **Tests:** `internal/integration/scim/assignment_quota_test.go`.
