# A user that was created again before its deletion escaped a suspension

Found by an independent model tester of the SCIM fixes.

- **Symptom.** A new entry with a suspended user's `externalId` had access.
- **Cause.** [Sharing the ID](scim-refuses-shared-external-id.md) had removed the 409, and only deleted users passed a suspension on.
- **Fix.** A present user passes it on too.
- **Cost.** A stranger with the same ID needs `reinstate-subject`.
- **Test.** `TestSuspensionFollowsAUserThatIsCreatedAgainBeforeItsDeletion`
