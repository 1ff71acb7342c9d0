# During a restore with the Helm chart, a pod that restarted never started again

Found by a model that tested version 0.5.0.

**Symptom.** The init container ran `backup restore` again and failed with `data directory is not empty`. One such pod kept the restored cluster from starting.

**Cause.** A pod gets its former `config.json` and runs `recovery.args` at every start, and the restore could not recognize its own result.

**Fix.** A restore writes `restore.json` into the data directory, with a digest of its options, and adds its report and nodes once the disk is complete. A repetition with the same options
then only updates `config.json`. After an interrupted attempt it renames the directory to `data.interrupted-*` and starts again. The disk's cluster ID would not do as evidence, because an interrupted restore has it too.

**Test.** `TestRepeatedRestoreWithTheFormerConfigurationKeepsLaterWrites`, `TestInterruptedRestoreStartsAgain`, and a deleted pod in `TestReleaseServesThroughUpdatesAndRecoversFromLostVolumes`.
