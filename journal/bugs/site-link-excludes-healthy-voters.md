# A broken link excluded healthy voters

**Found by** an independent model tester of the [sync leases](../decisions/sync-leases.md). Simulator seeds showed the variants.

**How it showed.** Only the link between sites a and b failed, and site a refused checks for 1.7 s. If site b then failed, the three healthy voters waited for a fourth.

**Cause.** The leader pinned its triple before it handed over to c1, which had four links. Voters also obeyed a leader that no longer heard them, and a leader excluded a voter whose cleared index trailed for 400 ms.

**Fix.** The leader defers its request for up to 600 ms, and hands over. A request counts only while its sender answers new rounds. A cleared index may trail for 850 ms, which outlasts a read lease. An urgent handover avoids slow voters.

**Cost.** Two voters that clear nothing are excluded 450 ms later. A limit of 1.1 s made a racing check wait over 3 s in 7 of 19,500 seeds.

**Tests.** `TestBrokenSiteLinkExcludesNoHealthyVoter`, `TestSiteThatFailsAfterItsLinkStopsNoService` and `TestLeaderThatReceivesNothingInterruptsNoSyncLease`. Only the seeds cover the last two rules.
