# A pending request regained a removed action

- **Found by:** an independent model tester of the promises.
- **Symptom:** an action left its set and returned while a request was pending. The approval granted it.
- **Cause:** a check compares the action's addition with the grant, which the last approval creates.
- **Fix:** from format 4, an approval drops the actions that the request has lost since its creation, and is refused if none remains. Until an approval, the request still lists them.
- **Test:** `TestPendingRequestRegainsNoRemovedAction`
