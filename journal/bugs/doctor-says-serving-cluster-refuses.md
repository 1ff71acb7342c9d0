# `doctor` said that a serving cluster refuses

Found by a model that tested the console before the release of version 0.6.0.

- **Symptom.** After three of six witnesses had stepped, `doctor` and the Cluster page said "the cluster refuses", while checks and grants succeeded at the other three.
- **Cause.** The text of `witnesses_stepped` assumed five voters.
- **Fix.** While a node is ready, it says that only the stepped nodes refuse.
- **Test.** `TestSteppedWitnessesStopTheClusterOnlyIfNoNodeIsReady`
