# The benchmark's writes arrived at times that the seed did not determine

- **Found by** a run of CI on a loaded machine.
- **Symptom.** `TestGlobalTrafficHasPeaksAndSkew` counted 748 writes, and accepts at most 742.
- **Cause.** The arrivals shared a random source with the planning of writes, which draws more or fewer numbers depending on which writes have completed.
- **Fix.** The arrivals of writes have their own source. Their distribution is unchanged.
- **Test.** The same one, with the same tolerance.
