# The migration of people to format 6 stalled every write

- **Found by:** a model that tested the upgrade with many deactivated SCIM users. Version 0.5.0 has no such migration.
- **Symptom:** with 15,000 deactivated users, no revoke succeeded for 18 s, and lagging replicas refused checks.
- **Cause:** each log entry migrated 2,048 keys, and a suspension costs about 0.7 ms. The leader kept appending entries, so a revoke waited for most of the migration.
- **Fix:** the floor sets the pace: 256 records, or 16 suspensions, for each 100 ms, and at most eight times that in one entry. The entry of the upgrade takes that maximum, which completes a small cluster.
- **Cost:** the migration takes at least a minute for every 10,000 suspensions, and waits during a clock outage. Until it reaches a suspension, that covers what it did in format 5.
- **Tests:** `TestRepairAdvancesWithTheFloorAndNotWithEachEntry`.
