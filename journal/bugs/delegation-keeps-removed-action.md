# A delegation kept an action that left its action set

- **Found by:** independent model testers of the histories and of the model.
- **Symptom:** a delegation named a set that its root did not. It still allowed after `remove-actions` and after the set's deletion.
- **Cause:** the delegation stored only the expanded actions, and a check consulted only the root's sets.
- **Fix:** from format 4, it also stores the actions and sets that it requested. A check tests them for each grant of the chain.
- **Cost:** one byte for each grant in the check index, and a search of each named set along the chain. A delegation from before format 4 has no record of its
  sets, and keeps the old behavior until it ends.
- **Remains:** such a delegation is stored with the same bytes as one that named its actions, so ending it would end those too. Apply therefore has no exact fix, because the audit archive, which has the request, is not replicated.
  A command could search the archive and revoke those delegations. It was not built. It would miss those whose record has left the archive, and a revoke also ends the actions that remain in the set.
- **Failed attempt:** at each removal, revoking every delegation without recorded sets that has all of the set's actions. It fixed the test, but also revoked a delegation that had named `read` and `write` itself, and it read every grant in one apply.
- **Rejected:** refusing a set that the root does not name. It breaks documented use, and misses a root that also has the action through another set.
- **Tests:** `TestDelegationLosesWhatLeavesItsOwnSet`; `TestKnownIssueDelegationOfFormat3KeepsARemovedAction` is expected to fail.
