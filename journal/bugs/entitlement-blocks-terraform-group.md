# Terraform could not create a group again while an entitlement named it

Found by a model that reviewed the known issues of version 0.5.0.

- **Symptom.** `-replace` destroyed the group, and its creation then failed in every run.
- **Cause.** The cluster refuses a deleted group's name while an entitlement names it, and Terraform saw no change of the entitlement.
- **Fix.** The creation revokes each entitlement whose only requester was the deleted group. Nobody could request it, and its access had ended with the group. The next run creates it again, as it does the group's memberships and grants.
- **Still open.** An entitlement that has other requesters, or names the group as approver, still blocks the name. Revoking it would end valid access, and an update that drops the group would make Terraform's caller the author of what may be another's entitlement.
- **Test.** `TestGroupCanBeReplacedWhileItIsTheOnlyRequesterOfAnEntitlement`. `TestKnownIssueGroupCannotBeReplacedWhileAnEntitlementNamesItAndOthers` is expected to fail.
