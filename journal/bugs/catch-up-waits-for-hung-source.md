# A returning voter fetched its image from a voter whose disk hung

- **Found by** a model that tested version 0.6.0 on real processes.
- **Symptom.** The voter refused calls for 30 s, until the transfer from the other voter of its site timed out.
- **Cause.** The source was the nearest voter that had applied the required index. A hung voter has, because it pins the others' logs at its own index.
- **Fix.** A voter that trails another source by over 50 entries is no source. An idle leader appends those in 5 s.
- **Cost.** A voter whose nearest peer is that far behind under load fetches its image from another site.
- **Remains.** A disk that hangs within those 5 s, or during the transfer, still costs the timeout.
- **Test.** `TestReturningVoterFetchesNoImageFromAHungDisk`.
