# The reuse of a group's name changed the count of a removal

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** `revoke_subject` reported no membership if the same log entry deleted a reused group, and its retry counted one of a deleted group once
  the name was reused.
- **Cause:** `isEndedBy` read the present record of the name, and the first deletion in the check index.
- **Fix:** `tables.GroupDeletionFinder` returns the first deletion that follows the membership. Reports, ends by cascade and membership lists use it,
  and reclamation keeps a deletion until its memberships are gone.
- **Test:** `TestRemovalCountsAMembershipOfAReusedGroup`, `TestRetryOfARevocationIsUnchangedAfterAGroupIsReused`,
  `TestRetryOrdersARevocationAmongTheDeletionsOfAName`.
- **Cost:** a read that meets a membership of a former group scans the stored revocations of subjects once.
