# A new hire whose name differed only in letter case inherited the leaver's roles

- **Found by:** an independent model tester of the fixes.
- **Symptom:** the provider activated the entry of `JSmith@x` as `jsmith@x`, with another `externalId`. The leaver's token for `jsmith@x` worked again, and both had its role.
- **Cause:** a new person counted as a reuse only with the same subject, or with one that had a former user. A change of the letter case was neither.
- **Fix:** it is a reuse of all spellings.
- **Test:** `TestNewHireInAnotherLetterCaseInheritsNoRole`.
