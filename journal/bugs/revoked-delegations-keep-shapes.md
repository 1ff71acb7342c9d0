# Revoked delegations kept another subject's wildcard shapes

- **Found by:** the journal had admitted it, and an independent model tester of the model reproduced it.
- **Symptom:** four suspended delegators still blocked new shapes, for the whole lifetime of their grants.
- **Cause:** a shape was kept until its last grant's expiry.
- **Fix:** partial. From format 4, a shape counts its grants, and their purge frees it. For the hour before that, checks still probe the shape, so it still
  counts, unless its issuer is suspended. Up to 64 such shapes are exempt, so an admin can free them at once, and a delegator cannot.
- **Remains:** that hour after a revoke without a suspension, as a trade-off. A check must answer `REVOKED` during it, which takes one probe for each shape. If a revoke freed its shape, a loop of delegations and revokes would make another subject's checks arbitrarily slow.
  A second allowance for revoked shapes only doubles the number of delegators that it takes. Root grants and requests keep their own 64 shapes meanwhile.
- **Expired shapes:** a shape that has had over 16 live grants has no list of them, and counted for the hour even after all had expired. With the rule `ExpiredShapesAreExempt`, its bucket shows that, although a bucket ends some minutes after its grants, or later for long ones. After revokes it still counts: a cascade does not visit its grants, so no count of live grants can be kept, and only an unbounded scan would tell. `TestRuleHoldsFromItsFormatOn` has the example.
- **Cost:** one more stored value for each grant with wildcards. A check can probe 192 shapes of one grantee instead of 128.
- **Tests:** `TestPurgeReleasesTheShapesOfRevokedGrants`, `TestSuspensionFreesALimitedNumberOfShapesAtOnce`; `TestKnownIssueRevokedShapesCountUntilThePurge` is expected to fail.
