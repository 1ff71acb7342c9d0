# After a restore, a repeated import revived rows that were removed by name

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** an import and a `revoke-subject` were lost. After `replay-audit`, the same `import --include-revoked-subjects` created the revoked row again.
- **Cause:** the replay restored the record of a row only if it was revoked by ID, and never that of a membership.
- **Fix:** it also records the rows that a subject's revocation or suspension, a member's removal or a group's deletion has ended.
- **Cost:** one write for each such row.
- **Test:** `TestReplayRecordsTheImportedRowsThatAnyRemovalEnded`.
