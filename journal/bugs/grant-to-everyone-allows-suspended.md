# A grant to everyone allowed a suspended subject

- **Found by:** a model that reviewed the known issues of version 0.5.0.
- **Symptom:** after a suspension or an offboarding, checks of the subject still allowed whatever was granted to the group `*`.
- **Cause:** a suspension revoked the subject's own grants and memberships, and the check index did not know the suspension itself.
- **Fix:** from format 6 the feed passes each suspension to the check index, with its letter cases, and a grant to everyone answers `REVOKED`. Lookups, explanations and sessions use the same decision. Past lookups read `excludes_from_everyone` and the reinstatements in the audit log.
- **Cost:** two name lookups in a check that a grant to everyone decides, once any subject has been suspended. An agent of version 0.5.0 cannot apply the new kind of change.
- **Not covered:** a past lookup still lists such a grant for another letter case of the suspended subject, and for a suspension from before format 6 that no baseline has.
- **Test:** `TestGrantToEveryoneExcludesSuspendedSubjects` in `internal/state/writes/provisioning`, and the random histories of `internal/replica/auditarchive/past_lookup_test.go`.
