# A SCIM creation with a delayed body undid a later deletion

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the provider retried the creation and deleted the user while the first request's body stalled. That request then reinstated the subject.
- **Cause:** `createResource` took its arrival index after reading the body.
- **Fix:** it takes the index first, as `updateResource` does.
- **Test:** `TestCreationWithADelayedBodyUndoesNoDeletion` in `internal/integration/scim`.
