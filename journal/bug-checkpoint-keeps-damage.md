# Damage to the check index survived a restart

Found by a model that read the manual, the journal and the tests.

- **Symptom.** In a test that damages the index, a wrong allow remained after a restart. No cause of such damage is known, other than faulty memory.
- **Cause.** The checkpoint's checksums come from the damaged memory, and the load compared only its log position with the state.
- **Fix.** The load compares every grant and membership with the state: its fields, its revocation, and that its chains lead to it. It also compares the action sets and the suspension, and counts the live grants. On any difference, or after a crash in the comparison, the index is rebuilt.
- **Cost.** A start from a checkpoint reads every grant again.
- **Remains.** The filters that only narrow a search, such as the Bloom filters of groups, are not compared. Damage there still outlives a restart until the file is deleted.
- **Test.** `TestDamageToTheIndexEndsWithARestart` with a mutant, and `TestVerifierFindsEachDifferenceInARecord`.
