# Over gRPC, an empty list of scopes gave a role on all resources

- **Found by:** the manual had admitted it.
- **Symptom:** a program that added a `checker` or an `auditor` with an empty list of scopes gave it access to every tenant.
- **Cause:** protobuf encodes an empty list like an omitted one, which means all resources.
- **Fix:** from format 6, a replica refuses such a write over gRPC unless the call has the header `grantd-allows-unscoped-roles`. The Go SDK sends it, and refuses an empty list that is not nil.
  An agent forwards it. JSON can tell the two apart, and needs no header.
- **Rejected:** a field of the request. A node of version 0.5.0 refuses unknown fields, so the SDK would need the header during an upgrade anyway.
- **Cost:** gRPC programs, the command line and agents of version 0.5.0 cannot add such a role in format 6.
- **Tests:** `TestRoleWithoutScopesNeedsAConfirmationOverGRPC` and `TestEmptyListOfScopesIsRefusedBeforeItIsSent`.
