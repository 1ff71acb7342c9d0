# A suspension that a new user inherited missed the links of its name

- **Found by:** a model that fixed the links of people, in the output of a random test of replays.
- **Symptom:** SCIM created a user that inherited an admin's suspension, such as by its nickname. A certificate that was linked to the new name kept working.
- **Cause:** a merge extended only a suspension that one of the merged subjects already had.
- **Fix:** with the rule `InactiveUsersSuspendLinks`, it also extends an inherited one.
- **Cost:** a stranger with that nickname loses the grants of its certificate too. One `reinstate-subject` covers both subjects.
- **Test:** `TestInheritedSuspensionCoversTheLinksOfTheNewSubject`.
