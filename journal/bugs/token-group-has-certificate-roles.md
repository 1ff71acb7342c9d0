# A group at the identity provider had the roles of a certificates' group

- **Found by:** a model that read the manual, and an independent model tester of the connectors.
- **Symptom:** a token with the group `platform-admins` was an admin, because certificates with that Organization were.
- **Cause:** a token's subject had a prefix, and its groups had none.
- **Fix:** the groups get the same prefix.
- **Cost:** an upgrade step. Roles, entitlements and group administrators that name a token's group need the prefixed name, or the nodes need `shares_certificate_groups`.
  A CA can still name a token's group deliberately, as it can a token's subject.
- **Rejected:** keeping the shared names in upgraded clusters, which leaves the hole open wherever it exists. The state does not record which kind a name was meant for, so no migration is possible.
- **Test:** `TestTokenGroupLacksTheRolesOfACertificateGroup`. The sign-in tests use the setting.
