# Lowering the floor revoked every recently renewed grant

- **Found by:** an independent model tester of operations.
- **Symptom:** a grant with 90 days left was revoked for a renewal under correct clocks.
- **Cause:** the restore cannot tell whether a `ttl` was counted from a wrong time, and ended the grant.
- **Fix:** it counts the `ttl` from the last correct time, and keeps delegations within the new end. A renewal at a time that is still in the future ends its grant, as before.
- **Cost:** the grant ends early by up to the interval from the last correct time to the renewal.
- **Tests:** `TestLoweredFloorShortensARenewalByItsLargestPossibleError`.
