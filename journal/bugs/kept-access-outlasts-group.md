# Access that an update kept outlasted the group that kept it

Found by an independent model tester of the model, and by seed 2000106386 with `-bundles`.

- **Symptom.** An update replaced a requester's name or group with another stored group of that requester. The running access stayed, and still allowed after the requester had left that group.
- **Cause.** A grant's path is fixed in the check index at its creation.
- **Fix.** From format 4, the update stores a dependency of the grant on each membership and group of the new path. The removal of one derives a `revoke`. If that path ends before the access, the update revokes the access.
- **Cost.** Such access ends at the update instead of with the membership, and must be requested again. Kept requests count toward the update's limit of about 5,000. Each removal of a member or a group takes one more read.
- **Rejected.** New grants with the new path, because a revoke of the old ID would then end nothing. Ending all such access at the update, which stops valid work when names are replaced by a group.
- **Tests.** `TestKeptAccessEndsWithTheGroupThatReplacedItsRequester`, `TestUpdateKeepsNoAccessBeyondTheEndOfTheRemainingMembership`. The history checker has both rules.
