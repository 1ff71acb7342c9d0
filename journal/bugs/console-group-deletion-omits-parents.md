# The form for deleting a group omitted its parent groups

Found by an independent model tester of the console.

- **Symptom.** It said "0 grants and 1 membership" of a group whose members lost a parent group's grant and their approver role.
- **Cause.** It counted only the records that name the group.
- **Fix.** It counts the subjects in nested groups, and names the grants and entitlements of the groups above.
- **Cost.** Up to 500 more reads for that form.
- **Test.** `TestGroupDeletionNamesWhatMembersLoseThroughParentGroups`
