# A removal counted the memberships of a deleted group

- **Found by:** an independent model tester of the histories.
- **Symptom:** `revoke-subject` reported a match, and the membership's `revoked_index` moved.
- **Cause:** a deletion revokes no membership, and only lists compensated.
- **Fix:** the count skips them, and lists show the lower index.
- **Cost:** none.
- **In one entry:** another such tester found that a deletion earlier in the same log entry was missed. The count now compares the sequences of the two revocations.
- **Tests:** `TestRemovalDoesNotCountAMembershipOfADeletedGroup`, `TestRemovalIsOrderedAgainstTheDeletionOfAGroupInItsEntry`.
