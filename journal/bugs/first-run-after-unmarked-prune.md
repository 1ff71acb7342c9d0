# Open: the first run after a prune without a marker omits the member

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** Version 0.5.0, or a run without a clock, prunes a member. If the very next run with a clock declares it again, that run omits it as revoked by hand, and exits with 2.
- **Cause.** A revoked record does not say who revoked it, and no run has seen this one undeclared.
- **Suggested fix.** That of [the killed run](killed-apply-hides-a-revoke.md). The removals of version 0.5.0 would need a search of the audit log.
- **Test.** `TestKnownIssueFirstRunAfterAPruneWithoutAMarkerOmitsTheMember` is expected to fail.
