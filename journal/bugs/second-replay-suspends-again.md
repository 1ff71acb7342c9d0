# A second replay suspended a reinstated subject

- **Found by:** an independent model tester of the connectors.
- **Symptom:** after a lost update and deletion of a user, a second `replay-audit` revoked a grant that followed the first.
- **Cause:** the plan depended on the present entries, which the first run had deleted or created.
- **Fix:** the replay creates no entry for a subject whose user was written since the loss, and does not deactivate an entry that it created.
- **Cost:** none.
- **Tests:** `TestSecondReplayDoesNotSuspendAReinstatedSubject`.
