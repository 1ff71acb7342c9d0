# A leaver's dormant name kept a new hire's running access

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** an update removed the group through which a new hire had requested access. The access stayed, because the entitlement named the leaver.
- **Cause:** `matchRemainingRequester` did not omit dormant names.
- **Fix:** with the rule `DormancyCoversEveryAppointment`, updates and removals of members take the requesters from `GetRequesters`, as a new request does.
- **Tests:** `TestDormantRequesterKeepsNoAccessOfANewHire` and `TestDormantRequesterKeepsNoAccessBeyondTheMembershipOfANewHire`.
