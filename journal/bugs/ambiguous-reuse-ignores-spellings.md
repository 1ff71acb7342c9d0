# An ambiguous reuse removed the role of another spelling

- **Found by:** an independent model tester of the replay.
- **Symptom:** `user:carol` and `user:Carol` were suspended before the upgrade. Creating `Carol` got 201, and removed the role of `user:carol`.
- **Cause:** the refusal examined only the exact subject, but the reuse resets every spelling.
- **Fix:** it examines the same subjects as the reuse.
- **Cost:** one more search of the entitlements for such a creation.
- **Tests:** `TestAmbiguousSuspensionNeedsADecisionIfAnotherSpellingHasARole`.
