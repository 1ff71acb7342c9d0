# An approved extension listed an action that checks refused

- **Found by:** an independent model tester of the promises.
- **Symptom:** an action left its set and returned. An extension of the running access then became `ACTIVE` with that action, whose checks answered `NO_GRANT`.
- **Cause:** an extension copies the earlier request's actions, and renews a grant that has lost one for good.
- **Fix:** from format 4, such an extension is refused, and the error advises a repetition. One that is already pending [drops the action](pending-request-regains-action.md) at its approval.
- **Test:** `TestExtensionListsNoActionThatItsGrantHasLost`
