# `--all-grants` omitted grants after their set gained an action

- **Found by:** an independent model tester of the model.
- **Symptom:** the pages after the change were empty, without an error.
- **Cause:** each grant was judged in the first page's state by its first present action.
- **Fix:** it is judged by an action that it has in both states.
- **Cost:** none.
- **Tests:** `TestAllGrantsAreListedAfterTheirSetGainsAnAction`.
