# A new action set revived the grants of a pruned one

Found by a model that tested version 0.5.0.

- **Symptom.** Another file's set of the same name gave its actions to an inert grant. A condition did the same.
- **Cause.** A pruned set counted as absent, and lost its owner.
- **Fix.** The names of sets and conditions keep their owner. Declaring one again is ordered as an addition of access, and the plan names the effect.
- **Test.** `TestPrunedDefinitionKeepsItsOwner`
