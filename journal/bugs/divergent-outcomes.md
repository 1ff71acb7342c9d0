# Damage under a running replica changed the result of a write

- **Found by:** an independent model tester of the disk fixes.
- **Symptom:** a stale table of outcomes made one replica execute a retry again and allow a revoked grant, while `doctor` passed.
- **Cause:** replicas compared only their logs, and tables are verified only at an open or an export.
- **Fix:** progress messages carry the audit chain's last hash. A replica marks its disk corrupt and stops if a majority agree on another hash for the same log and index. That majority continues. [A later fix](split-outcomes-undetected.md) covers the case without one.
- **Cost:** 10 bytes in each progress message.
- **Tests:** `TestReplicaWithOtherOutcomesStopsAndRejoins`, `TestOnlyAnAgreeingMajorityShowsADivergence`.

The replica still answered from the damage until three other voters had reported that index, which [a later fix](stale-table-under-running-replica.md) ended. The first scenario used a revoke, and stopped no replica; a renewal does.
