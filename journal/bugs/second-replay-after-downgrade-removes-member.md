# After a return to version 0.4.0, a second replay removed a member again

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** a lost removal with an `owner` was repeated by every run, also after an admin had added the member again. No release had this bug.
- **Cause:** the replay looked for the write among the executed ones before it cleared the fields that format 4 lacks.
- **Fix:** it clears them first.
- **Test:** `TestReplayAfterADowngradeRepeatsAllThatTheClusterKnows`.
