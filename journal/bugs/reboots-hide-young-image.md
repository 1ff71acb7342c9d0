# Reboots let a young memory image undo a revoke

**Found by** a model that reviewed the link counter. An independent model tester of rollbacks reproduced it on processes.

**How it showed.** As in [the case behind a partition](young-image-undoes-revoke.md), but with all five connected: the two voters that had the revoke rebooted,
and the image served together with the two that lacked it. An earlier fix made the cluster stop once the histories met, but it had allowed the grant by then.

**Cause.** A reboot erases the link counters that would have exposed the image, and the Raft IDs under which those voters could have outvoted it.

**Fix.** With [sync leases](../decisions/sync-leases.md) the other three have no quorum. They are fenced, all five start cold, and the log with the revoke wins.
If the image was the leader's, its second version of that entry yields, because its process never cleared it.

**Cost.** That of sync leases.

**Tests.** `TestYoungImageAndRebootsReviveNoGrant`, `TestUnclearedTailYieldsInAColdStart` and, on processes, `TestYoungImageRevivesNoRevokedGrant`.
