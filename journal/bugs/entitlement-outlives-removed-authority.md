# An entitlement, a request and an approval outlived a withdrawn credential

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after the author's authority was removed from every `ca_file`, lost its `grantd-group` line, or the author's token was revoked, the entitlement kept granting. An approval by that authority's certificate still counted.
- **Cause:** `hasAuthorCredentialEnded`, `checkApprovable` and `DropVoidApprovals` each copied a part of the tests of a call.
- **Fix:** with the rule `RecordedCredentialsAreRechecked`, authors, requests and approvals record their credential, and `access/credential.go` has the tests for them and for calls. A sign-out voids no approval, because approvers sign out in plain use.
- **Cost:** three fields of `EntitlementAuthor`. A request from before format 6 has only the authorities of all its certificates, so it is tested for their removal alone. An author's token from before format 6 counts until it expires.
- **Tests:** `TestNoWriteUsesAnAuthorityThatHasEnded`, `TestEveryKindOfWriteIsClassifiedByItsAuthority`, `TestPendingRequestCountsNoWithdrawnCertificate` and `TestEntitlementEndsWithTheRevokedTokenOfItsAuthor`.
