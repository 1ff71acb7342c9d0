# A hung disk drew four healthy voters into a cold start that could not finish

- **Found by:** an independent model tester of the core.
- **Symptom:** after a long partition they gave up their Raft IDs, and `confirm-disks` no longer applied.
- **Cause:** the fifth voter answered probes from memory, and so counted as present.
- **Fix:** a voter whose append has lasted for 10 s says so, and counts as missing. A disk that hangs later still holds up the cold start until it is repaired.
- **Cost:** none.
- **Tests:** `TestHungDiskStartsNoColdStart`, with a mutant.

The first fix missed a disk that hung while nothing was appended, as a model tester of the fixes showed. The save of the baseline, once a second, now counts too.
