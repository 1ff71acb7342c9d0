# Open: Terraform gives a leaver's rights to the next user of its name when it creates an object again

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A group's `admins` still name a leaver whose name SCIM has reused. Somebody deletes the group, and the next run creates it with the new user as an administrator. By the code, so does a revoked entitlement, a tainted resource, or a key that changes to a value which is unknown in the plan.
- **Cause.** `createItem` accepts every reuse, because it cannot tell a new resource from one that has lost its state.
- **Suggested fix.** Require an attribute that names each accepted reuse, and let `createItem` accept no other.
- **Test.** `TestKnownIssueRecreatedGroupGivesItsRightsToTheNextUserOfASubject` is expected to fail.
