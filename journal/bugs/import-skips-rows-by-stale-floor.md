# `import` skipped valid rows by the floor of a replica that did not serve

- **Found by:** an independent model tester of the operations.
- **Symptom:** a row with 7 days left was counted as expired, with exit status 0.
- **Cause:** the time came from any replica's status.
- **Fix:** unless that replica is ready, it comes from a linearizable read.
- **Cost:** none.
- **Tests:** `TestImportIgnoresTheFloorOfAReplicaThatIsNotReady`.
