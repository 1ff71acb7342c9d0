# A session ended although a scheduled grant started just before its expiry

An independent model tester of the clients found it by reading. It is fixed for a subject's own grants.

- **Symptom.** The session ended with `EXPIRED` if the two grants overlapped by less than about 0.4 s.
- **Cause.** A session ends 250 ms before its expiry, and its last check precedes that by 125 ms. Only a grant that allowed then could extend it.
- **Fix.** A scheduled grant counts like a longer one if the overlap exceeds the width of the clock's interval, so that checks allow throughout.
  Until the takeover the session depends on both grants, so every change that can end a delegation has it checked again.
- **On processes.** `exec` now outlasted overlaps of 300 and 100 ms. It still ended before the expiry with one of 30 or 0 ms, with a gap, and after a revoke of either grant.
- **Sibling.** An independent model tester of the fix showed that `Explain` dropped the next of over 20 scheduled grants. It now lists them by their start (`TestTruncatedExplanationHasTheGrantThatStartsNext`).
  Another showed that only one scheduled grant was followed, so a very short one between two others ended the session (`TestScheduledGrantsTakeOverInTurnUntilAGap`).
- **Remains.** A scheduled membership, or a group's scheduled grant. `Explain` lists only the best path to a group, and omits the starts of its memberships. A fix needs both in the API.
- **Test.** `TestScheduledGrantTakesOverOnlyIfChecksAllowThroughout`, `TestSessionWithAScheduledGrantDependsOnTheDelegatorsOfBoth`, and
  `TestKnownIssueSessionMissesAGroupsGrantThatStartsJustBeforeItsExpiry` for what remains.
