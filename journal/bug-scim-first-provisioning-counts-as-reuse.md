# The first provisioning of a suspended person revoked access

Found by an independent model tester of the connectors.

- **Symptom.** Her roles were deleted, and her entitlements were revoked with other people's running grants.
- **Cause.** Any suspension without a history counted as the trace of a user that format 2 had deleted.
- **Fix.** A suspension that begins in format 4 is marked, and is no such trace.
- **Remains.** An earlier suspension has the same bytes as that trace, so it still counts as one.
- **Test.** `TestFirstProvisioningOfASuspendedSubjectIsNoReuse`
