# Damage to the check index survived a restart

Found by a model that read the manual, the journal and the tests.

- **Symptom.** In a test that damages the index, a wrong allow remained after a restart. No cause of such damage is known, other than faulty memory, which is outside the fault model.
- **Cause.** The checkpoint's checksums come from the damaged memory, and the load compares only its log position with the state.
- **Fix.** A graceful stop deletes the checkpoint, so an operator's restart rebuilds the index from the state.
- **Cost.** That start opens 3.2M grants in 2.9 to 3.5 s instead of 1.2 to 1.7 s (`BenchmarkRestart`, two cores of a shared machine, three runs each).
- **Rejected.** Comparing the loaded index with every stored grant was built, in the commit "Verify tables on every read, and a checkpoint against the state". It took 4.6 to 5.3 s, which is slower than a rebuild, and it did not cover the filters of a search.
- **Remains.** The start after a crash still loads the checkpoint (`TestKnownIssueCheckpointKeepsADamagedIndexThroughACrash`). Only giving up checkpoints would close that, at the same cost for every crash.
- **Test.** `TestDamageToTheIndexEndsWithItsCheckpoint`, and the case "stop" of `TestIndexCheckpointRevivesNoRevokedGrant`.
