# A suspended user's own session ran for the grace period

Found by an independent model tester of the clients.

- **Symptom.** `exec` with the user's own credential ran for 4.6 s after the suspension, and exited with 2.
- **Cause.** The check returns `UNAUTHENTICATED` instead of a denial, which counted as undecided.
- **Fix.** That refusal names the subject in `suspended_subject`, and ends the sessions of that subject as `REVOKED`.
- **Test.** `TestSuspensionOfTheCallerEndsOnlyItsOwnSession`
