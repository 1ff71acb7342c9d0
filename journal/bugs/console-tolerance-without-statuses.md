# The cluster page understated the tolerance in a partition

Found by a model that tested the console of version 0.5.0.

- **Symptom.** It said that one more failure can stop a cluster that survives one, or that no voter serves.
- **Cause.** It counted no quorum for a running voter whose status it could not collect.
- **Fix.** If some node hears from such a voter, the page gives the count as a lower bound, or as unknown.
- **Test.** `TestToleranceIsUnknownWithoutTheStatusOfARunningVoter`
