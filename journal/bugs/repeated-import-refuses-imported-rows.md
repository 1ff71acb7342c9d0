# A repeated import reported imported rows as refused

- **Found by:** an independent model tester of the connectors and elevation.
- **Symptom:** after a suspension or a group's deletion, the same import exited with 1 for rows that it had created. No access was wrong.
- **Cause:** a row's key was looked up only after all other checks.
- **Fix:** from format 4, an admin's unexpired row that is refused for its grantee, group, action sets or a limit is looked up too.
- **Cost:** one read for each refused row.
- **Test:** `TestImportedRowIsRecognizedAfterASuspensionOrGroupDeletion`.
