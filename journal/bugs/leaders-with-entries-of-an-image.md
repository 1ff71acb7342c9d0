# Leaders with the entries of an image marked their disks as old

**Found by** a model that ran simulator seeds on the [sync leases](../decisions/sync-leases.md).

**How it showed.** One image made the cluster wait for `accept-data-loss`.

**Cause.** Two voters had the image's longer log, were elected in turn, and took the conflict for their own rollback.

**Fix.** A vote names its sender's last committed entry, and a candidate with another version rejoins. Its disk stays verified if another member led that term.

**Remains.** If the holders of both versions restart, a cold start cannot decide, and waits for an operator. About one seed in 10,000 with young images does so.
No fix was tried. A version that fewer than three voters may have cleared was never released, so a count of all five offers could decide most cases.

**Tests.** `TestLeadersWithTheEntriesOfAnImageNeedNoOperator`. [That count](../decisions/two-versions-of-an-entry.md) was added later.
