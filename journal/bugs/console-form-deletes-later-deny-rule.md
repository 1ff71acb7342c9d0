# The console's form that deletes a deny rule could delete a later rule of that name

- **Found by:** a model that tested the console behind the documented nginx configuration.
- **Symptom:** the form was sent again, by Back or by nginx after a node was cut off. It deleted the rule that had been put meanwhile, so checks allowed again.
- **Cause:** the form drew a new operation ID for each submission, as forms do whose repetition has no further effect. But the name of a rule can be used again.
- **Fix:** it has one operation ID, like every other form that adds access. If a rule has that name again, it says that nothing was changed.
- **Cost:** one redirect when the form opens, and one read after it is sent.
- **Test:** `TestRepeatedDeletionFormKeepsALaterDenyRule` failed before the fix.
