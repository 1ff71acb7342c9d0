# A scheduled `apply` gave a leaver's rights to a new hire

Found by a model that tested version 0.5.0.

- **Symptom.** An unchanged file made the next user of a deleted user's subject an admin.
- **Cause.** The plan knew only suspensions, and only for grants and memberships.
- **Fix.** `ListDirectoryEntries` reports the reuses of the subjects that it is asked for. A plan gives no new right to a reused or unconfirmed subject, until `--accept-reused-names` stores a marker of that reuse. Terraform keeps it in the resource's private state.
- **Test.** `TestApplyGivesNothingOfALeaverToTheNextUserOfItsSubject`, `TestApplyGivesNothingToAnUnconfirmedUser`
- **Cost.** A new field in a response. A file that first names a subject after its reuse needs the flag too: to tell that case apart, each run would have to store every subject that it names.
