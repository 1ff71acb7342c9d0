# A broken link between two sites excludes healthy voters for 2 s (open)

**Found by** an independent model tester of the [sync leases](sync-leases.md).

**How it shows.** Only the link between sites a and b fails. a1 and a2 still reach c1, but refuse checks for about 1.7 s. Without sync leases they do so for about 0.4 s.

**Likely cause.** The leader in site b pins its triple before it hands over to c1, which has four links. Site a then waits for the restoration of its leases.

**Fix.** None was tried. The leader could hand over first while a linked voter has four links.

**Test.** `TestKnownIssueBrokenSiteLinkExcludesHealthyVoters` is expected to fail.
