# A search by time omitted events after the floor was lowered

- **Found by:** an independent model tester of the restore.
- **Symptom:** `audit list --security --start` returned neither the event nor a gap.
- **Cause:** lowering rewrites the floors in the keys, by which the search selects.
- **Fix:** the restore stores the range of rewritten floors. A search that starts within it reads from its start, and filters by each record's own floor.
- **Cost:** such a search reads more. A floor that an earlier release lowered left no range.
- **Tests:** `TestSearchByTimeFindsEventsAfterTheFloorWasLowered`.
