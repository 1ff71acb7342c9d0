# Open: a read of a SCIM group omits its dormant members

- **Found by** a model that tested the dormancy of a returning user's groups, with a mock provider. Version 0.5.0 had the bug only for a changed nickname.
- **Symptom.** A provider that reads a group before it removes a member sends no removal for an unconfirmed user. `person confirm --returning` then restores that membership.
- **Cause.** An activation moves the assignments into the dormancy, and `listMembers` and `hasMember` read only assignments and memberships.
- **Why it stays.** No fix was tried. If reads listed dormant members, a provider that sends the list back would give a new hire the leaver's groups, so additions need a rule for them first.
- **Test.** `TestKnownIssueGroupHidesAMemberThatAConfirmationRestores` is expected to fail.
