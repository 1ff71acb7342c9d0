# GET and PUT ended memberships that GET did not show

Found by an independent model tester of the connectors.

- **Symptom.** Any PUT of a group removed a service account that an admin had added.
- **Cause.** GET hid the members without an entry, and PUT removed them for being absent.
- **Fix.** A replacement removes only what GET lists.
- **Cost.** The earlier members of a group that is handed over stay until their own end.
- **Test.** `TestReadingAndReplacingAGroupChangesNoMembershipOfAnAdmin`
