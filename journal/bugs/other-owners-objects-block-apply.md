# Other owners' objects blocked every `apply` of a file

Found by a model that tested version 0.5.0.

- **Symptom.** A set with the name of a granted action, a pruned condition, or an old group name with a trailing space made the run fail before its removals and renewals.
- **Cause.** The trial created every declared item, and a stub of every object of the cluster.
- **Fix.** It creates only the items that the plan writes, and the stubs that they name.
- **Test.** `TestOtherOwnersObjectsDoNotBlockARemoval`, `TestTrialOmitsGroupsThatNoItemNames`
