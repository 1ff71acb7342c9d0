# The replay missed a reuse during an admin's suspension

- **Found by:** a lead from the [previous fix](replay-misses-reuse-of-inactive-entry.md), reproduced by a model in a unit test.
- **Symptom:** an entry was activated, an admin suspended its subject, and within ten minutes it got another `externalId`. After a restore and the replay, the name was not reused, so a reinstatement admitted the former user's credentials and roles.
- **Cause:** the replay recognizes the reuse of an active entry by the suspension that it causes. A suspended subject gets no second one.
- **Fix:** such a reuse records a `RevokeSubject`, which the replay treats like that suspension. Only format 4 has this kind of reuse.
- **Cost:** one audit event.
- **Test:** `TestReplayRepeatsAReuseDuringAnAdminsSuspension`.
