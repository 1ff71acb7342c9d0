# What `apply` added reached access that the same run removed

Found by a model that reviewed the known issues of version 0.5.0.

- **Symptom.** A new grant, member or exemption reached a removed requester, and others' records of a pruned group or set.
- **Cause.** Entitlement updates and deletions ran last, so that moving access would interrupt nobody.
- **Fix.** Requesters are removed first. Others' members of a pruned group are removed with the file's own, atomically in a small change. A pruned set is emptied first if others' records may name it.
- **Test.** `TestInterruptedApplyAllowsOnlyWhatOneOfItsFilesAllows`, `TestAdditionDoesNotReachTheMembersOfAPrunedGroup`, `TestNewMemberDoesNotReachOthersGrantsOfAPrunedSet`, `TestExemptionDoesNotReachARemovedRequester`
- **Cost.** A requester who moves to another entry of the entitlement can lose running access.
