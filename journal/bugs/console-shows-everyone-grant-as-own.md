# The console showed a grant to everyone as the subject's own

Found by a model that tested the console of version 0.5.0.

- **Symptom.** A responder who revoked the row ended the access of everyone. The subject `*` had a Suspend button.
- **Cause.** Such an access has no path, like that of an own grant.
- **Fix.** The row and the revocation form name everyone. The page of `*` leads to those grants.
- **Cost.** One more read for a lookup, and one for each row without a path in a past lookup.
- **Test.** `TestPagesAccountForPoliciesAndPeople`, `TestPolicyPagesInChromium`
