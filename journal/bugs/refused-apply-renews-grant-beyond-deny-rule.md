# A refused `apply` renewed the grants, but not their deny rule

Found by a model that tested version 0.5.0.

- **Symptom.** Once the rule expired, a check that both files deny was allowed.
- **Cause.** Renewals of grants preceded the atomic batch, which had the rule's renewal.
- **Fix.** A rule's renewal is the first step, and the other renewals follow every removal.
- **Test.** `TestRefusedApplyRenewsNoGrantBeyondItsDenyRule`
- **Cost.** A run that is refused renews no grant.
