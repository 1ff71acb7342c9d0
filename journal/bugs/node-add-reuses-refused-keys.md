# `node add` admitted keys that the cluster had refused

- **Found by:** an independent model tester of upgrades and node changes.
- **Symptom:** adding a removed check replica again readmitted its first machine. After a restore it yielded a node of the old cluster.
- **Cause:** any existing directory with the same site and address counted as an earlier attempt.
- **Fix:** a new directory has the file `pending`, with the cluster ID, until a command sees the node admitted. Only such a directory is used again; any other moves to `removed-nodes`.
- **Cost:** none.
- **Tests:** `TestAddNodeReusesOnlyTheKeysOfAnUnfinishedAttempt`.
