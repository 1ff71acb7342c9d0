# A reinstatement exceeded the positions of its log entry, and every replica panicked

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a batch ended with the reinstatement of a person with 8 users in 4,096 groups each. All replicas exited with `position 65536 is out of range`, and again at each start.
- **Cause:** `CheckExpansionBudget` admitted the write while half of the entry's positions remained. Its memberships alone take that many.
- **Fix:** from format 6, such a write needs three quarters of the positions, and otherwise gets `OVERLOADED` (`ExpansionsReservePositions`).
  In earlier formats, the restoration of memberships stops at the last position.
  That changes only entries on which the released versions panic, so a cluster whose log has one starts.
- **Cost:** such an old entry restores a few memberships too few. Suspending and reinstating the person restores them.
- **Test:** `TestReinstatementOfTheLargestPersonDoesNotExceedThePositionsOfItsEntry`.
