# With a site down, single freezes behind a partition ended the cover of a step back

- **Found by** a model that tested the fixes of the clocks for version 0.6.0.
- **Symptom.** During a step back of 1.5 s, three running voters in turn froze for 1 s and were cut off for 11.5 s. Checks then allowed a grant 0.8 s after its expiry.
- **Cause.** Each freeze counted as a correction, which the other voters could refute for only 10 s.
- **Fix.** Until 10 s after a replica last heard fewer than two voters, it takes the true time that another voter's common step implies.
- **Tests.** `TestIsolatedFreezesEndNoCoverOfABackwardStep` and a mutant.
