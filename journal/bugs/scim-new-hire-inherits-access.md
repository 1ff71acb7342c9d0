# A new hire inherited a leaver's roles and groups

Found by an independent model tester of the connectors.

- **Symptom.** A provider that offboards with `active: false` activated the same entry for the next person of that name, who then had the role `admin` and the leaver's groups.
- **Cause.** Only a change of the subject started a reuse. A new `externalId` had no effect.
- **Fix.** From format 4, another `externalId` on an entry that is inactive, or was activated in the last 10 minutes, is a reuse and drops the assignments. A generation number extends that to the leaver's earlier names, and a cleared ID is remembered.
- **Cost.** A returning person whose `externalId` has changed needs roles and groups again.
- **Remains.** A provider that keeps or omits the ID sends exactly the requests of a rehire, so any rule treats both alike. Removing roles and assignments at each deactivation would leave a returning person
  without groups for good, because the provider does not send them again. Names and addresses prove nothing: they change for one person, and are equal for namesakes.
- **Tried.** Removing only the roles at a deactivation takes one line, and passes the expected-failure test. It fails `TestReturningUserKeepsRolesAndGroups` and `TestUserKeepsItsAuthorityWhenItsNameReturns`,
  because the manual promises that roles apply again. A provider's mistaken deactivation would delete roles and their scopes for good, and the groups would still be inherited. So this is a trade-off between two promises, and no rule keeps both.
- **Rejected.** Counting every change of the ID would strip active users, because Entra ID's default for it is a mail alias.
- **Test.** `TestAnotherPersonInheritsNothingFromAnInactiveEntry`, `TestReturningUserKeepsRolesAndGroups`; `TestKnownIssueNewHireWithTheSameExternalIDInheritsRoles` is expected to fail.
