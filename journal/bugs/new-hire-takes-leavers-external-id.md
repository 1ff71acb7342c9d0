# `--new-hire` moved a leaver's `externalId` to the new hire

- **Found by:** a model that tested the fix of [a merge of two people](merge-loses-external-id-of-deleted-user.md), which had caused it.
- **Symptom:** while a reactivation was unconfirmed, SCIM created and deleted a second account with the leaver's `externalId`, and gave the user another. After `--new-hire`, a user with the leaver's ID escaped the leaver's suspension.
- **Cause:** `separateNewHire` moved the external IDs of all the present holder's deleted users.
- **Fix:** it moves them only if it undoes a merge with an earlier holder.
- **Cost:** none.
- **Test:** `TestNewHireOfAReactivatedEntryLeavesTheExternalIDWithTheLeaver`.
