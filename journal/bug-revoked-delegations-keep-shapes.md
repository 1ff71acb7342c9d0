# Revoked delegations kept another subject's wildcard shapes

- **Found by:** the journal had admitted it, and an independent model tester of the model reproduced it.
- **Symptom:** four suspended delegators still blocked new shapes, for the whole lifetime of their grants.
- **Cause:** a shape was kept until its last grant's expiry.
- **Fix:** partial. From format 4, a shape counts its grants, and their purge frees it. For the hour before that, checks still probe the shape, so it still
  counts.
- **Cost:** one more stored value for each grant with wildcards.
- **Tests:** `TestPurgeReleasesTheShapesOfRevokedGrants`; `TestKnownIssueRevokedShapesCountUntilThePurge` is expected to fail.
