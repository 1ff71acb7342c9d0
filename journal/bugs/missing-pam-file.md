# A missing PAM file admitted PostgreSQL users without a grant

An earlier model's review had listed it as open.

- **Symptom.** If `/etc/pam.d/grantd-postgresql-DATABASE` was missing or had an uppercase letter, whoever passed `/etc/pam.d/other` connected, and was never cut off.
- **Cause.** PAM falls back to that file silently, and the recipe left it as it was.
- **Fix.** The recipe starts that file with a rule that refuses its services. The helper admits nobody to any database while the rule is missing or not the first, so a set-up without it does not work at all.
  A check before the server's start was rejected, because it misses a reload and a later removal.
- **Cost.** One more line in the set-up, and in an upgrade of the helper.
- **Limit.** If both the database's file and that rule are missing, no program of grantd runs for that database, as with a `trust` line in `pg_hba.conf`. `TestPostgreSQLRefusesIfOneOfItsPAMRulesIsMissing` ends with that case as an expected failure.
  Any further guard, such as a check at the server's start, is a third file that can be missing. Only a method that `pg_hba.conf` alone configures, such as RADIUS, would fail closed. It needs a new server and another way to find the backend, and was not built.
- **Test.** `TestPostgreSQLRefusesADatabaseWithoutItsPAMFile`, which takes the rule from the manual.
