# After the floor was lowered, a past lookup listed a revoked delegation

- **Found by:** a model that tested [past lookups before a data loss](past-lookup-refused-after-replacement.md), which had exposed it. No release answered those lookups.
- **Symptom:** the clocks stepped ahead by over an hour soon after a revocation with a cascade, and the floor was lowered. A voter without its archive then listed the ended delegation as valid.
- **Cause:** the wrong floor had removed the ended grants. By the lowered floor the record was recent, so the resolver took its empty list of ends for complete.
- **Fix:** a record from before the lowering is judged by the wrong floor. Its cascade is unknown, so the voter fetches it from another or refuses.
- **Cost:** the state does not store the log index of the lowering, so records are told apart by their floors. A revocation between the restore and the first clock also counts as unknown.
- **Test:** `TestCascadeIsUnknownIfAWrongFloorHasRemovedItsGrants`.
