# Open: a moved deny rule precedes an entitlement's stricter terms

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** One change moves a deny rule off an entitlement's resource, and adds an approval to that entitlement. Between the two writes, or after an interruption there, a requester gets access without an approval. By the code, a changed or restored condition does the same.
- **Cause.** The edit both adds and removes access, so neither order is safe in general, and `orderDefinitions` puts it first.
- **Suggested fix.** First put the intersection of the former and the new terms, or let an atomic batch update an entitlement.
- **Test.** `TestKnownIssueMovedDenyRulePrecedesTheStricterTermsOfAnEntitlement` is expected to fail.
