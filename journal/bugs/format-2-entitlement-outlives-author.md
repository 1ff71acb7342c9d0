# An entitlement of the second release outlived its author's authority

Found by a model that read the manual and the journal, which both admitted it.

- **Symptom.** Its author was an issuer only through a credential group. It kept granting after she had left that group, also to a second identity of hers.
- **Cause.** Format 2 recorded no credential of the author, so [format 3](../decisions/entitlement-authority.md#credential-groups) required the group only in her own requests and approvals.
- **Fix.** From format 4, a credential that was not recorded counts as ended.
- **Cost.** An upgrade step: such an entitlement grants again once its author updates it, or has the role by name.
- **Test.** `TestEntitlementOfFormat2NeedsItsAuthorsCredentialInFormat4`.
