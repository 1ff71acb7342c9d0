# Terraform gave a leaver's rights to the next user of its name when it created an object again

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A group's `admins` still named a leaver whose name SCIM had reused. The next creation of the group, after a deletion by hand or a taint, made the new user an administrator. So did a key that changed to a value which the plan did not know.
- **Cause.** A creation accepted every reuse. Terraform gives it no private state, so the provider cannot tell a new resource or `-replace` from those cases.
- **Fix.** A creation accepts only the reuses in the attribute `accepted_reuses`, which has the log index of each. A first fix, which kept a deleted object in the state, covered only one case and is removed.
- **Test.** `TestTaintedGroupGivesNothingToTheNextUserOfASubject`, `TestUnknownKeyGivesNothingToTheNextUserOfASubject`, `TestRecreatedGroupGivesNothingToTheNextUserOfASubject`
- **Cost.** `-replace` no longer accepts a reuse, and a new resource for a reused name needs the attribute.
