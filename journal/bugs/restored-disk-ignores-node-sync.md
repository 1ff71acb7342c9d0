# A restored disk overrode the nodes that `node sync` had written

- **Found by:** an independent model tester of upgrades and node changes.
- **Symptom:** after the other voters' keys were rotated, a node with an older copy of its data refused them without end.
- **Cause:** the configuration counted only for a disk that was known to be old.
- **Fix:** from format 4, `node sync` also writes `nodes_as_of`. A node without a Raft ID prefers the configuration if its disk's floor is earlier. Trying both lists was rejected, because an outdated file would readmit replaced keys.
- **Cost:** none.
- **Tests:** `TestSyncedConfigurationOverridesAnOlderDisk`.
