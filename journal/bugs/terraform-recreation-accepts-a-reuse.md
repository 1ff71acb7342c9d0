# Open: Terraform gives a leaver's rights to the next user of its name when it replaces a tainted object

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A group's `admins` still name a leaver whose name SCIM has reused. The next creation of the group makes the new user an administrator.
- **Cause.** `createItem` accepts every reuse, because Terraform gives a creation no private state.
- **Fixed part.** A group or an entitlement that was deleted outside Terraform stays in the state with a changed description, so an update creates it again (`TestRecreatedGroupGivesNothingToTheNextUserOfASubject`).
- **Open part.** A tainted resource, and a key that changes to a value which is unknown in the plan, cannot be told from `-replace`, which is the documented way to accept a reuse. A fix needs an attribute that names each accepted reuse.
- **Test.** `TestKnownIssueTaintedGroupGivesItsRightsToTheNextUserOfASubject` is expected to fail.
