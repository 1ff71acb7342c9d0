# An extension after a lowered floor made the replicas diverge

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** `requests extend` was acknowledged while checks answered `NO_GRANT`. A restarted replica answered differently, and then stopped as corrupt.
- **Cause:** a regression by the fix that shortens renewals. It shortened an extended grant but not its request, which stayed active after the index had reclaimed the grant.
- **Fix:** the restore shortens the request too. There is no cost.
- **Test:** `TestLoweredFloorShortensAnExtendedRequestWithItsGrant`.
