# The console's forms omitted deny rules and conditions

Found by a model that tested the console of version 0.5.0.

- **Symptom.** An edit of an action set "affected" nothing and then denied `read` everywhere. Deleting a group or removing a member refused their other grants without notice.
- **Cause.** The forms counted only grants and entitlements.
- **Fix.** They name the rules and conditions, also those of the groups above, and tell a caller with scopes that they are partial.
- **Cost.** Up to three more reads for a form.
- **Test.** `TestPagesAccountForPoliciesAndPeople`, `TestPolicyPagesInChromium`
