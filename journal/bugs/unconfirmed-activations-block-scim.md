# SCIM could not activate a user with 32 unconfirmed activations

- **Found by:** the manual had admitted it.
- **Symptom:** the provider got an error until an admin confirmed the user.
- **Cause:** the limit on a user's dormant rights refused the write.
- **Fix:** with the rule `OldestActivationsAreMerged`, the two oldest activations become one. Deciding the oldest as a new hire was rejected, because that deletes rights and can exceed the limit on changed entitlements.
- **Tests:** `TestActivationBeyondTheLimitMergesTheTwoOldest`.
