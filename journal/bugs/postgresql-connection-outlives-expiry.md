# A new PostgreSQL connection could outlive the expiry

Found by an independent model tester of the connectors.

- **Symptom.** If its host lost the cluster just after the login, it ran queries for 1.9 s after the expiry.
- **Cause.** The recipe admitted by a check, and started the session in the background.
- **Fix.** It returns to PAM only once the session runs.
- **Cost.** A login waits until its session runs.
- **Test.** `TestPostgreSQLAdmitsOnlyOnceTheSessionRuns`
