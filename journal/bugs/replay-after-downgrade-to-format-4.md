# After the return to version 0.4.0, no version could replay the lost revokes

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** version 0.4.0 could not read the export. With version 0.5.0, one lost deny rule made the old nodes refuse the whole batch, and one deleted SCIM user ended the replay before any write. The revoked grants allowed again.
- **Cause:** the replay sent the writes and fields of format 5 to a cluster in format 4, and the SDK sent `page_size` with a list that version 0.4.0 does not page. This repeats [an earlier bug](replay-after-downgrade.md), whose fix had been removed with the support of format 3.
- **Fix:** the replay takes the first format of each write from its declaration, reports the later ones as failures, and clears later fields. It halves a batch that the cluster cannot decode, so a field that it does not know to be new fails only its own write.
- **Test:** `TestReplayAfterADowngradeRepeatsAllThatTheClusterKnows`.
