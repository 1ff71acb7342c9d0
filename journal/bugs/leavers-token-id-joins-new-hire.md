# A leaver's token ID joined the leaver with the new hire

- **Found by** a model that tested the [lookup by token ID](suspension-of-token-name-misses-person.md). No release had the bug.
- **Symptom.** After SCIM had activated a leaver's entry for a new hire, a reinstatement or `person confirm --returning` of the new hire reinstated the leaver's certificate. The upgrade to format 6 extended the leaver's suspension to the new hire.
- **Cause.** The subject's recorded token IDs were still the leaver's, and the search for one holder followed them across the activation.
- **Fix.** `findTokenHolder` follows no token ID from or to a person with an unconfirmed user. Suspensions and approvals still follow them.
- **Cost.** Until the confirmation, a subject that only a token connects to such a user needs its own reinstatement.
- **Test.** `TestLeaversTokenIDDoesNotJoinTheHoldersOfAnEntry`.
