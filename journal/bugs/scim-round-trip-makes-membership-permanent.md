# GET and PUT made a time-limited membership permanent

Found by an independent model tester of the connectors.

- **Symptom.** After a rename by GET and PUT, an admin's membership of 8 s had a second one until 2200.
- **Cause.** GET listed the memberships of every issuer, and PUT took their echo for an addition.
- **Fix.** GET and the filters show only assignments and the memberships that SCIM issued.
- **Test.** `TestReadingAndReplacingAGroupChangesNoMembershipOfAnAdmin`
