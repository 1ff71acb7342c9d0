# On nodes of version 0.5.0, `apply` took its own revocations for revocations by hand

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A file was changed and reverted within an hour. The last run omitted the former grant, revoked the newer one, and exited with 2.
- **Cause.** [An earlier fix](killed-apply-hides-a-revoke.md) replaced the marker before each revocation with a cause that the replica lists. A replica of version 0.5.0 lists none.
- **Fix.** Before format 6, a run also stores that marker, but after the revocation, so that it cannot hide one by hand. Runs keep it whichever replica answers them.
- **Still open.** If the run is killed before that write or has no clock, the very next run declares the item again, and a replica of version 0.5.0 answers it, the item is omitted.
- **Test.** `TestRevertedFileReturnsItsAccessAtAReplicaThatListsNoCauses`
- **Cost.** In format 5, one write for each 256 revocations.
