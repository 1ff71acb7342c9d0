# The end of a session restarted a PostgreSQL server that was process 1

An independent model tester of the connectors found it. It was a regression of an earlier fix of this recipe, and was never released.

- **Symptom.** In a container, each revoke or expiry logged "server process exited with exit code 77" and ended all connections.
- **Cause.** The server adopts the recipe's background subshell, which exited with the code of `grantd exec`. It takes any code above 1 for a crashed backend.
- **Fix.** The subshell exits with 0, at no cost. Another independent model tester showed the same restart after a `SIGKILL` of `grantd exec`, so its orphaned supervisor now exits with 1 instead of 2.
- **Test.** `TestPostgreSQLAsProcessOneSurvivesTheEndOfASession`, which also covers a refusal, a killed `exec` and `pg_terminate_backend`.
