# A returning user inherited another person's suspension

Found by an independent model tester of the SCIM fixes.

- **Symptom.** She was suspended because the next holder of her former name was.
- **Cause.** The first [fix for a late suspension](scim-suspension-after-deletion.md) mapped each deleted user's ID to its subject for good.
- **Fix.** The mapping is stored by the suspension and deleted by the reinstatement.
- **Test.** `TestReturningUserInheritsNoSuspensionOfItsNamesNextUser`
