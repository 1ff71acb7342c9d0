# The replay failed after a reverted rename of a group

- **Found by:** an independent model tester of the connectors.
- **Symptom:** `replay-audit` failed with `FAILED_PRECONDITION` in each run, so `accept-grants` refused.
- **Cause:** it skipped the renames of a group whose last name was its restored one, so another group's intermediate name conflicted.
- **Fix:** it sets only the last names. A group whose present name passes to another first gets a temporary name.
- **Cost:** an interrupted run can leave a name `renaming-...` until the next run.
- **Tests:** `TestReplayAcceptsRevertedRenamesOfGroups`.
