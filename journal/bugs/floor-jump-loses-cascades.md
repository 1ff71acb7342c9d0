# A jump of the floor made past lookups refuse

- **Found by:** a model that tested the operator's tools of version 0.6.0, before its release.
- **Symptom:** the floor jumped by over an hour, as after a clock outage or a stop of the whole cluster. If a revocation of the last ten minutes before had a cascade, every voter refused past lookups from then until the next baseline, and searches reported `CASCADE_UNKNOWN`.
- **Cause:** the archive resolves a cascade when it seals the record, from the grants in the state. The purge paused for a minute after a jump to allow that. The reclamation of expired grants did not, and the resolver judged the record's age by the new floor.
- **Fix:** a voter with unsealed records also pauses its reclamation, until it has sealed them or for that minute. The resolver meanwhile counts from the earlier floor. It also marks a cascade as unknown if the check index frees a grant that it may need while it runs, which it did not notice before.
- **Remains:** the pause is not stored. A voter that restarts within it takes the cascades from another voter.
- **Cost:** expired grants stay up to a minute longer after a jump.
- **Tests:** `TestPastLookupsAnswerForCascadesThatPrecedeAFloorJump`, `TestReclamationAfterAFloorJumpWaitsOnlyBrieflyForTheArchive`. A third of the replays in `TestResultsDoNotDependOnBatchingReclamationOrRestarts` pause.
