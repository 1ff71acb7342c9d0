# `--take-ownership` left the memberships and grants with the former owner

Found by a model that tested version 0.5.0.

- **Symptom.** A later `--prune` reported a member's removal, and the member stayed.
- **Cause.** The flag moved only the named objects.
- **Fix.** It replaces the other files' records under the declared keys. A run warns if a pruned member still has another record in the group.
- **Test.** `TestTakeOwnershipMovesMembershipsAndGrants`
- **Cost.** With the flag, a run makes one read for each declared membership and grant.
