# An earlier PUT of a group undid a removal

Found by an independent model tester of the connectors.

- **Symptom.** A member that was removed while a PUT listed 6,000 members got a new permanent membership.
- **Cause.** The PUT took the missing member for a new one.
- **Fix.** As for [a deactivation](scim-update-undoes-deactivation.md). An entry stores its last 128 removals, an admin's included. An addition that is older than the dropped ones gets 409.
- **Cost.** Up to 128 stored removals for each entry.
- **Test.** `TestEarlierRequestDoesNotUndoAnOffboarding`
