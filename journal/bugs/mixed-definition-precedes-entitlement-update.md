# A moved deny rule preceded an entitlement's stricter terms

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** One change moved a deny rule off an entitlement's resource and added an approval. Between the two writes, a requester got access without an approval.
- **Cause.** The edit of the rule both adds and removes access, so neither order is safe.
- **Fix.** The entitlement is replaced if its terms change while such an edit affects a rule on its resources.
- **Cost.** That change ends the running access of the entitlement.
- **Test.** `TestWiderDefinitionFollowsTheStricterTermsOfAnEntitlement`.
