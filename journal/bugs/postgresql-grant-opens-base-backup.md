# A grant on one PostgreSQL database opened a base backup of all databases

- **Found by:** a model that tested the enforcement points of version 0.5.0.
- **Symptom:** a role with `REPLICATION` and a grant on `db/orders` ran `BASE_BACKUP` with `replication=database`, and received the rows of `payroll`.
- **Cause:** the keyword `replication` of `pg_hba.conf` matches only `replication=true`. The other kind matches its database's line, and accepts the same commands.
- **Fix:** `grantd-postgresql` refuses a backend whose process title names a WAL sender.
- **Cost:** members of `engineers` cannot use logical replication.
- **Test:** the case `dbname=orders replication=database` in `test/sessions/recipe_rules_test.go`.
