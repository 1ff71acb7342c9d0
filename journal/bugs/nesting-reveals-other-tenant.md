# A nesting showed a tenant another tenant's group

Found by a model that tested the console of version 0.5.0.

- **Symptom.** After an admin nested its group in another tenant's, an issuer saw that group's name and grants.
- **Cause.** A group's administrator could list all that the group inherits.
- **Fix.** `ListMemberships` and `ListGrants` omit another tenant's group for a tenant that is neither its member nor its administrator.
- **Test.** `TestIssuerSeesNoGroupOfAnotherTenant`
