# The first provisioning of a suspended person revoked access

Found by an independent model tester of the connectors.

- **Symptom.** Her roles were deleted, and her entitlements were revoked with other people's running grants.
- **Cause.** Any suspension without a history counted as the trace of a user that format 2 had deleted.
- **Fix.** A suspension that begins in format 4 is marked, and is no such trace. Neither is any suspension if the directory got its first user in format 4 and no data was lost.
- **Remains.** In a directory that had users before, an earlier suspension has the same bytes as that trace, and the state does not record which formats it had.
  Any rule treats both alike, and the other choice gives a new hire a leaver's roles. Reinstating the person first avoids it.
- **Test.** `TestFirstProvisioningOfASuspendedSubjectIsNoReuse`, `TestFirstSynchronizationTakesNoEarlierSuspensionForAFormerUser`; `TestKnownIssueEarlierSuspensionCountsAsAFormerUser` is expected to fail.
