# Partly open: after a replay, `apply` omitted an item that a lost run had restored

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** An admin revoked a declared grant, and a run omitted it. After the next backup, a run with `--restore-revoked` created it again. After a restore and `replay-audit`, `apply` omitted the grant as revoked by hand.
- **Cause.** The backup had the marker of the revoked item, and the replay did not repeat its release.
- **Fix.** The replay repeats that release, unless the lost history or the restored cluster has stored the marker again.
- **Still open.** The item stays omitted if the cluster had purged the revoked record before the lost run. The backup then has that record or its tombstone. A purge has no audit record, and a release of the tombstone could hide a revocation that followed the restore, so none is repeated.
- **Test.** `TestReplayReleasesTheMarkerOfAnItemThatALostRunHasRestored`. `TestKnownIssueReplayOmitsARestoredItemWhoseRevokedRecordWasPurged` is expected to fail.
- **Cost.** One write of the replay for each released marker.
