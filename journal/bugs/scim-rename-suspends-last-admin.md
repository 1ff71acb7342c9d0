# A rename suspended the last admin

Found by an independent model tester of the connectors.

- **Symptom.** The rename copied the old subject's suspension to the only admin.
- **Cause.** The check for the last admin did not cover that copy.
- **Fix.** From format 4 it does, and the provider gets 409.
- **Cost.** That rename fails until there is another admin.
- **Test.** `TestRenameDoesNotSuspendTheLastAdmin`
