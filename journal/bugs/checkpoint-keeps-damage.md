# Damage to the check index survived a restart

Found by a model that read the manual, the journal and the tests.

- **Symptom.** In a test that damages the index, a wrong allow remained after a restart. No cause of such damage is known, other than faulty memory, which is outside the fault model.
- **Cause.** The checkpoint's checksums came from the damaged memory, and the load compared only its log position with the state.
- **Fix.** Every start rebuilds the index from the state. A replica writes no checkpoint, and deletes that of the third release.
- **Cost.** A start opens 3.2M grants in 2.9 to 3.5 s instead of 1.2 to 1.7 s (`BenchmarkRestart` with and without a checkpoint, two cores of a shared machine, three runs each). It saves 0.4 GB of disk space.
- **Rejected.** Comparing the loaded index with every stored grant was built, in the commit "Verify tables on every read, and a checkpoint against the state". It took 4.6 to 5.3 s, which is slower than a rebuild, and it did not cover the filters of a search.
  In the background it would have the same gap, and the replica would answer from the damaged index until it ends. A first fix deleted the checkpoint only at a graceful stop, which left the crash.
- **Test.** `TestDamageToTheIndexEndsWithTheProcess`. `TestRebuiltIndexRevivesNoRevokedGrant` replaces a fault test that required the load of a checkpoint, with the same assertions on the answers.
