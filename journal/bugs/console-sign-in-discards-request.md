# Signing in again discarded a typed request

Found by a model that tested the console of version 0.5.0.

- **Symptom.** The link led to the list of entitlements, or with the dev sign-in to no page. The message named a command.
- **Cause.** The link returned to the URL of the POST, which has no values. The dev sign-in had no such route and no time.
- **Fix.** The link has the values and the next operation ID. The dev sign-in can be repeated, and records its time.
- **Test.** `TestPolicyPagesInChromium`
