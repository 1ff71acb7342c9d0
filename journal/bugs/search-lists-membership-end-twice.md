# An audit search listed the end of one membership several times

- **Found by:** an independent model tester of the fixes to the state.
- **Symptom:** after `remove_member` and `delete_group` in one batch, both were shown as ending it.
- **Cause:** the cascades compared only log indexes.
- **Fix:** within an entry, the membership's own removal counts, then its member's revocation, then its group's deletion.
- **Cost:** that need not be the first of those writes.
- **Test:** `TestMembershipEndsOnceWithinOneEntry`.
