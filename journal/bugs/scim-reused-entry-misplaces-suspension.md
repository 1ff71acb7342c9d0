# A reused entry gave an admin's suspension to the wrong person

- **Found by:** an independent model tester of the connectors.
- **Symptom:** with subjects from `externalId`, a new hire who got a leaver's entry was suspended. And a leaver who was suspended before format 4 returned under a new name without that suspension.
- **Cause:** a suspension followed the entry even if its person changed, and only format 4 also files it under the external ID.
- **Fix:** it does not follow an entry that keeps its name and gets another person. A change of the external ID files it under the former one.
- **Cost:** none. If the name changes too, it still follows, because that can be a rename.
- **Tests:** `TestNewHireWithANewSubjectInheritsNoSuspension`, `TestSuspensionFromFormat3FollowsItsPersonOutOfAReusedEntry`.
