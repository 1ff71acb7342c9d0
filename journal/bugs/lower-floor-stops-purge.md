# Lowering the floor stopped the purge

- **Found by:** an independent model tester of operations.
- **Symptom:** revoked grants held their quota until true time reached the wrong one.
- **Cause:** the purge's pause and due times kept the wrong time.
- **Fix:** the restore moves them to the present. The grants that the restore itself revokes still stay until they expire.
- **Cost:** none.
- **Tests:** `TestPurgeContinuesAfterALoweredFloor`.
