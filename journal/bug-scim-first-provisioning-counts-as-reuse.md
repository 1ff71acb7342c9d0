# The first provisioning of a suspended person revoked access

Found by an independent model tester of the connectors.

- **Symptom.** Her roles were deleted, and her entitlements were revoked with other people's running grants.
- **Cause.** Any suspension without a history counted as the trace of a user that format 2 had deleted.
- **Fix.** A suspension that begins in format 4 is marked, and is no such trace. Neither is any suspension if the directory got its first user in format 4 and no data was lost.
- **Earlier suspensions.** In a directory that had users before, an admin's earlier suspension has the same bytes as that trace. If a reuse would then remove a role or change an entitlement, SCIM answers 409, until an admin reinstates the person or removes those.
- **Cost.** A new hire with such a name waits for that admin.
- **Remains.** A person with neither still counts as a new user, and loses its earlier credentials, its own quota and the administration of groups. So does anyone in a cluster that has lost data. That is a trade-off:
  refusing those too needs a new write by which an admin confirms a reuse, and assuming the same person lets a leaver's certificate act as a new hire.
- **Test.** `TestFirstProvisioningOfASuspendedSubjectIsNoReuse`, `TestFirstSynchronizationTakesNoEarlierSuspensionForAFormerUser`, `TestAmbiguousSuspensionFromFormat3NeedsAnAdminsDecision`; `TestKnownIssueEarlierSuspensionCountsAsAFormerUser` is expected to fail.
