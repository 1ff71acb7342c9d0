# The audit log omitted the end of a delegation from a bundle's further grants

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after the release of a bundle, a search for the delegate of its second grant listed only the creation.
- **Cause:** the traversal followed `Change` and not `AdditionalChanges`.
- **Fix:** it follows every change of an event.
- **Test:** `TestSearchListsTheEndOfADelegationFromABundle`.
