# Audit trails omitted the end of access through a group

Found by an independent model tester of the console.

- **Symptom.** After a delegator's suspension, the trails of the receiving group and its members ended with the grant's creation. A group's trail lacked memberships that a suspension ended, and a member's trail the deletion of its group.
- **Cause.** A search resolved cascades only for the subject's own grants, and a cascade never listed memberships.
- **Fix.** Cascades list ended memberships, and are resolved for the queried group and the subject's groups. The CSV says, as the page did, that former groups are omitted. Segments that were sealed earlier lack the memberships.
- **Cost.** A segment has one more entry for each membership that ends so. Not measured.
- **Test.** `TestTrailsHaveTheEndOfADelegationToAGroup`, `TestTrailOfAGroupHasTheEndOfAMembership`, `TestTrailsOfAMemberAndAParentHaveTheDeletionOfAGroup`, `TestTrailsShowEndsThroughGroupsAndNameWhatTheyOmit`
