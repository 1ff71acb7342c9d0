# A name from a token joined its person with the next SCIM user of that name

- **Found by:** a model that tested the [lookup by token ID](suspension-of-token-name-misses-person.md). Version 0.5.0 did not have the bug.
- **Symptom:** Ann requested access under an address that SCIM never had for her. SCIM then created Bob with that address and another generated external ID. A suspension of either revoked the grants of both.
- **Cause:** only a reuse deleted a subject's token IDs, and SCIM had no history of the name. A first fix deleted them when Bob was created, which missed a later creation of Ann and all data from before format 6.
- **Fix:** a recorded token says whether the subject's SCIM user preceded it. Otherwise `getTokenDigests` ignores it while it has another user's external ID and lacks that of the subject's own user. That does not depend on the order of the creations. Approvals still compare the token that made a request.
- **Cost:** a token from before format 6 has no such record, so it joins two accounts with different external IDs only after its next use. Version 0.5.0 did not join them for a suspension either.
- **Tests:** `TestNewUserIsNotThePersonWhoseTokenHadItsName`, in twelve orders, and `TestNewUserInheritsNoSuspensionFromTheNextUserOfItsTokensName`.
