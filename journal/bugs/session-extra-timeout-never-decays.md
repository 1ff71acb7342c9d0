# A session outlived a revoke by 2.3 s after earlier connection resets

- **Found by:** an independent model tester.
- **Cause:** every short stream doubled the next one's extra timeout for confirmations, which then held for that stream's whole life.
- **Fix:** only a late confirmation raises the extra timeout, and each confirmation that does not need it halves it. Dropping it after 10 s would have missed the bound of 1 s for that long.
- **Test:** `TestRevokeEndsASessionWithinASecondAfterManyEarlierFailovers`.
