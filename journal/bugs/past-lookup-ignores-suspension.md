# A past lookup listed a grant to everyone for a suspended subject

- **Found by:** a model that tested the exclusion of suspended subjects from grants to everyone.
- **Symptom:** it did for another letter case of the subject, and for a subject that was suspended before format 6.
- **Cause:** past lookups took suspensions from audit events, but neither the upgrade nor the extension to all letter cases has one.
- **Fix:** the state stores what each change of a suspension replaced, and the time of the upgrade. A past lookup undoes the later changes.
- **Test:** `TestPastLookupOmitsAGrantToEveryoneForACaseVariantOfASuspendedSubject`, `TestPastLookupIsRefusedBeforeTheStoredChangesOfASuspension`, and
  `TestPastLookupsAndSearchesEqualThoseAtTheTimeForEveryKindOfWrite`, which compares the past answers with those at the time for random histories.
- **Cost:** in format 6, one key for each subject that was ever suspended, with up to 128 changes. A lookup of an earlier time is refused.
