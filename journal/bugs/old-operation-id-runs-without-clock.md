# An old operation ID ran during a clock outage

- **Found by:** an independent model tester of the clocks.
- **Symptom:** a `revoke-subject` whose ID was over an hour old ended a later grant.
- **Cause:** without a clock, both bounds of the skew were skipped.
- **Fix:** from format 4, only the upper bound is. An ID's age is measured from the floor.
- **Cost:** none. An ID from the outage itself still runs for as long as the outage lasts, because nothing shows its age.
- **Tests:** `TestOldOperationIDIsRefusedWithoutAClock`.
