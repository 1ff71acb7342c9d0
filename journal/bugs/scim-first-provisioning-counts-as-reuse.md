# The first provisioning of a suspended person revoked access

Found by an independent model tester of the connectors.

- **Symptom.** Her roles were deleted, and her entitlements were revoked with other people's running grants.
- **Cause.** Any suspension without a history counted as the trace of a user that format 2 had deleted.
- **Fix.** A suspension that begins in format 4 is marked, and is no such trace. Neither is any suspension if the directory got its first user in format 4 and no data was lost.
- **Earlier suspensions.** In a directory that had users before, an admin's earlier suspension has the same bytes as that trace. If a reuse would then remove a role, a quota or the administration of a group, or change an entitlement, SCIM answers 409, until an admin reinstates the person or removes those.
- **Cost.** A new hire with such a name waits for that admin, and its creation reads up to 1,000 groups.
- **Remains.** A person with none of those still counts as a new user, and loses its earlier credentials. Groups after the first 1,000 by name are not examined, and nothing is in a cluster that has lost data.
- **Failed attempt.** Answering 409 for every such suspension fixed the test, but also refused a new hire whose predecessor had nothing left, and no command can confirm that reuse.
  Assuming the same person would let a leaver's certificate act as the new hire.
- **Test.** `TestFirstProvisioningOfASuspendedSubjectIsNoReuse`, `TestFirstSynchronizationTakesNoEarlierSuspensionForAFormerUser`, `TestAmbiguousSuspensionFromFormat3NeedsAnAdminsDecision`, `TestAmbiguousSuspensionOfAGroupsAdministratorOrQuotaHolderNeedsADecision`; `TestKnownIssueEarlierSuspensionCountsAsAFormerUser` is expected to fail.
