# Single checks timed out at a replica whose main process hung

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** 15 checks of 100 clients failed after 3 s, while four replicas decided.
- **Cause:** the check process held each check and refused the heartbeats. A move without the hedge budget took a stall or a second overdue check.
- **Fix:** a check leaves a refusing replica without the budget if the target decides.
- **Test:** `TestSingleChecksLeaveARefusingReplicaWithoutABudget`.
