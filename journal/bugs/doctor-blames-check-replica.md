# `doctor` named a stopped check replica as the cause of an outage

- **Found by:** an independent model tester of operations.
- **Symptom:** it reported `quorum_lost` for that replica during a clock outage.
- **Cause:** the rule tested only that no node served.
- **Fix:** a check replica is `node_down`, and hides no other finding.
- **Cost:** none.
- **Tests:** `TestStoppedCheckReplicaIsNoCauseOfAnOutage`.
