# A session ended although a scheduled grant started just before its expiry

An independent model tester of the clients found it by reading.

- **Symptom.** The session ended with `EXPIRED` if the two grants overlapped by less than about 0.4 s.
- **Cause.** A session ends 250 ms before its expiry, and its last check precedes that by 125 ms. Only a grant that allowed then could extend it.
- **Fix.** A scheduled grant counts like a longer one if the overlap exceeds the width of the clock's interval, so that checks allow throughout.
  Until the takeover the session depends on both grants, so every change that can end a delegation has it checked again.
- **On processes.** `exec` now outlasted overlaps of 300 and 100 ms. It still ended before the expiry with one of 30 or 0 ms, with a gap, and after a revoke of either grant.
- **Sibling.** An independent model tester of the fix showed that `Explain` dropped the next of over 20 scheduled grants. It now lists them by their start (`TestTruncatedExplanationHasTheGrantThatStartsNext`).
  Another showed that only one scheduled grant was followed, so a very short one between two others ended the session (`TestScheduledGrantsTakeOverInTurnUntilAGap`).
- **Groups.** The candidates could not show a scheduled membership or a group's scheduled grant, because they have only the best path and omit its starts.
  The replica now decides the query again for the first interval in which the allow has ended, repeats that while it allows, and returns the end as `continues_until`.
  That search stores nothing in the index's caches: a future time would disable the cache of ended memberships until then.
  It also finds a successor that 20 allowing candidates hide, which an independent model tester of the clients showed (`TestExplainFollowsAScheduledGrantThatItOmits`).
- **Cost.** One field in `ExplainResponse`, and at least one more decision for each `Explain` that allows. The search stops after 4,096 steps, where a usual check takes under 30.
  Beyond that, or on a replica of an earlier release, an overlap through a group still needs 0.4 s.
- **Test.** `TestScheduledGrantTakesOverOnlyIfChecksAllowThroughout`, `TestSessionWithAScheduledGrantDependsOnTheDelegatorsOfBoth`, `TestExplainFollowsScheduledMembershipsUntilAGap`,
  `TestExplainFollowsAScheduledGrantOfAGroupUnlessItIsRevoked`, `TestSearchForAContinuationKeepsTheCacheOfEndedEdges`, and `TestSessionLifetime` on processes.
