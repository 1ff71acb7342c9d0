# An image from before format 4 forked the log

**Found by** an independent model tester of the [sync leases](sync-leases.md).

**How it showed.** Site a was `continuous`. c1 resumed from a 4 s old image that preceded the end of the upgrade, and committed entries with site a that lacked a revoke.

**Cause.** Only a sender's own message said that it requires endorsements, and that image sends none.

**Fix.** A voter that knows a peer as resumable requires endorsements in the messages from it and to it. What remains: both other voters restart and forget that knowledge,
or a check replica counts their replies with the image's. That remainder is reasoned, and has no test. A complete fix would store the resumable voters in the log.

**Cost.** None.

**Test.** `TestImageFromBeforeSyncLeasesRevivesNoGrant`.
