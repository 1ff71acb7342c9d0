# An interrupted `apply` left a wider action set under an entitlement's former terms

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** One change added an action to a set, and an approval to the entitlement that names it. After a signal between the two, the action needed no approval.
- **Cause.** `listSteps` always put the updates of entitlements after the definitions.
- **Fix.** If terms change beside a wider set or a relaxed deny rule, the update runs after the definitions that remove access and before those that add it. If the set also widens a deny rule, or keeps none of its actions, the entitlement is replaced. [One case is open](mixed-definition-precedes-entitlement-update.md).
- **Test.** `TestWiderDefinitionFollowsTheStricterTermsOfAnEntitlement`
- **Cost.** Such a change is not atomic, and a replacement ends running access.
