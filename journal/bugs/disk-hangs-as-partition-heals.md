# A disk that hung just before a long partition healed stopped four voters

Found by an independent model tester of the recovery fixes.

- **Symptom.** All five voters gave up their Raft IDs for a cold start that could not end, so `confirm-disks` no longer applied.
- **Cause.** A disk counts as stalled only after 10 s, and the cold start began earlier.
- **Fix.** While a majority has Raft IDs, the coordinator first has every voter sync and mark its disk. A hung one then counts as a missing voter.
- **Cost.** One sync and 100 to 200 ms more before such a cold start.
- **Remains.** A cold start needs all five voters to its end. If a disk hangs, or a voter dies, in the fraction of a second after those syncs, the others wait for its repair. [Four voters now finish it](../decisions/cold-start-with-a-hung-disk.md) beside a hung disk. A coordinator of an earlier release requests no sync.
- **Test.** `TestDiskThatHangsAsAPartitionHealsStartsNoColdStart`, with a mutant.
