# After a restore, a new hire got the groups of its name's former owner

- **Found by:** an independent model tester of the tools and connectors.
- **Symptom:** with subjects from `externalId`, a user was renamed after the backup, and a new hire got the old `userName`. The provider's push matched the new hire with the restored entry.
- **Cause:** the replay compared only subjects, which such a rename does not change.
- **Fix:** it first repeats those renames. A user whose new name another restored entry still has is named `renaming-HASH` until the other writes have freed that name.
  A model tester of the fixes found that the first version left that name until the next run or a push by ID.
- **Remains:** a cluster that is restored to format 2 does not get these renames, because its deactivations are writes with a revision too (`TestKnownIssueReplayInFormat2KeepsTheFormerNameOfAUser`). No fix was tried.
- **Test:** `TestReplayFreesTheFormerNameOfAUserThatKeptItsSubject`.
