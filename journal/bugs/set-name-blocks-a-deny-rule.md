# Open: an action set with the name of a denied action blocks a file

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A file has a grant and a deny rule with a `ttl` for the action `deploy`. Another owner creates the action set `deploy`. Once the rule's renewal is due, every `apply` fails and writes nothing. Removed subjects keep their access, and the rule can expire before the grant.
- **Cause.** A deny rule is renewed by a put, and the state machine refuses a put whose action is the name of a set.
- **Suggested fix.** Accept on a put the actions that the stored rule already has. That needs a rule of a new format, and the trial needs the stored rule as a stub. Omitting the rule alone would renew the grants beyond it.
- **Test.** `TestKnownIssueSetWithTheNameOfADeniedActionBlocksAFile` is expected to fail.
