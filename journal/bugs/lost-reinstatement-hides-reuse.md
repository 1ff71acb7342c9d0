# After a lost reinstatement, a new hire inherited a role

- **Found by:** an independent model tester of the replay.
- **Symptom:** `dana` was suspended in the backup, and later reinstated and created. She left during the outage, and the next `dana` got her role.
- **Cause:** the replay recreated no user whose subject had a suspension or reinstatement in any spelling. It assumed that the next user would be a reuse, which needs a suspension of the exact subject during the quarantine.
- **Fix:** a lost reinstatement, or an admin's suspension of another spelling, no longer prevents the recreation. A suspension during the quarantine counts as the trace of a user even if the subject was already suspended.
- **Cost:** one write for each such user. A person whose restored suspension is repeated counts as a new user when SCIM creates it.
- **Tests:** `TestSuccessorOfALostUserIsAReuseAfterAnySuspension`.
