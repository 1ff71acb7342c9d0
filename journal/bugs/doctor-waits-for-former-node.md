# `doctor` never succeeded after a restore with a check replica

- **Found by:** an independent model tester of upgrades.
- **Symptom:** it reported `node_down` for a node that the restore had removed.
- **Cause:** every entry of `cluster.json` counted as a member.
- **Fix:** a silent target is omitted if nodes serve and none lists it.
- **Cost:** none.
- **Tests:** `TestSilentTargetIsOmittedOnceNoServingNodeListsIt`.
