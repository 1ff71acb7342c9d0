# Open: a name from a token joins its person with the next SCIM user of that name

- **Found by** a model that tested the [lookup by token ID](suspension-of-token-name-misses-person.md). Version 0.5.0 did not have the bug.
- **Symptom.** Ann requested access under an address that SCIM never had for her. SCIM then created Bob with that address and another generated external ID. A suspension of either revoked the grants of both.
- **Cause.** Only a reuse deleted a subject's token IDs, and SCIM had no history of the name.
- **Fix of the common order.** A user that takes a subject deletes its token IDs if they are another user's external ID (`DeleteOtherUsersTokenIDs`).
- **What stays open.** If SCIM creates Ann after Bob, or created Bob before format 6, they are joined until Bob requests or approves access. The stored IDs have no time, and a token that is later than the user does show one person with two accounts.
- **Tests.** `TestNewUserIsNotThePersonWhoseTokenHadItsName`. `TestKnownIssueUserIsJoinedWithTheEarlierUserOfItsTokensName` is expected to fail.
