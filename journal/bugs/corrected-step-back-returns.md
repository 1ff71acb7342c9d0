# A corrected step back returned with the next smaller one

- **Found by** a model that tested the fixes of the clocks for version 0.6.0. No release has the bug.
- **Symptom.** All witnesses stepped back by 1.8 s and were corrected, and within 10 s did the same by 1 s. The upper bounds then stayed 0.9 s ahead until `accept-time`.
- **Cause.** Two voters that reported the new step counted as voters that lacked the old correction, and the replica restored the old size.
- **Fix.** A refutation restores at most the size that those voters report. Their step must also apply to the local witness's time, because a witness below the floor leaves its earlier evidence in place.
- **Tests.** `TestCorrectedStepDoesNotReturnWithTheNextOne` and a mutant.
