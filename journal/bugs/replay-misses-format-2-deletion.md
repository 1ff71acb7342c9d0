# The replay missed a SCIM deletion of cluster format 2

- **Found by:** an independent model tester of the restore.
- **Symptom:** the deleted user was shown as active after the restore, so the runbook reinstated it.
- **Cause:** format 2 deletes with `delete_directory_entry` and deactivates with `put_directory_entry`, and neither is of the class `REVOCATION`.
- **Fix:** the deletion is repeated. Each lost version of a user is compared with the restored entry, and one that is inactive or renamed deactivates it.
- **Cost:** none.
- **Tests:** `TestReplayRepeatsChangesOfUsers`.
