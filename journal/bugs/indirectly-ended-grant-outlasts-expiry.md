# Sessions outlast their last grant after a longer one has ended indirectly (open)

An independent model tester of the latest fixes found it with 5,000 sessions on different resources, at a round trip of 75 ms.

- **Symptom.** The parent of a longer, delegated grant was revoked 2 s before a shorter grant expired. About half of the sessions ended up to 0.3 s after that expiry.
- **Cause.** The change does not name the longer grant, so that one counts until a queued `Explain` refutes it, a check denies or the grace period ends.
  By the code, the same holds for the removal of a membership, group, entitlement or action, for a deadline that relies on scheduled grants,
  and for a revoke that another one follows before the session has learned of the grant.
- **Failed attempt.** Counting changes that only may have ended the grant [ended valid sessions](unrelated-change-ends-sessions.md).
- **Rejected.** A check that names a newer grant does not prove that the older one has ended, because a direct grant takes precedence over a group's.
- **Not tried.** Each session could load its grant's ancestors and memberships at its start, at the cost of `Explain` calls. Or a check could return the latest expiry.
- **Tests.** `TestKnownIssueIndirectlyEndedGrantCountsWhileExplainIsQueued` is expected to fail. So is `TestKnownIssueRevokedSuccessorCountsWhileExplainIsQueued`,
  which another model tester showed with 1,000 sessions at a round trip of 300 ms.
