# An image from before format 4 forked the log

**Found by** an independent model tester of the [sync leases](../decisions/sync-leases.md).

**How it showed.** Site a was `continuous`. c1 resumed from a 4 s old image that preceded the end of the upgrade, and committed entries with site a that lacked a revoke.

**Cause.** Only a sender's own message said that it requires endorsements, and that image sends none.

**Fix.** A voter that knows a peer as resumable requires endorsements in the messages from it and to it. Each endorsement also names those peers, for a check replica
that counts it with the image's reply, and the witness's page keeps them across a restart.

**Cost.** None.

**Test.** `TestImageFromBeforeSyncLeasesRevivesNoGrant` and `TestImageFromBeforeSyncLeasesMisleadsNoOtherProcess`.
