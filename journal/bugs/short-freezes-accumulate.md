# Short freezes of one machine at a time added up to a step

- **Found by** a model that tested version 0.5.0.
- **Symptom.** Each turn of freezes of 20 ms left every lower bound 20 ms further behind. After 260 turns, all nodes refused until an admin accepted the time.
- **Cause.** Only a baseline that is wholly ahead repaired another, and a freeze below a round trip leaves none. Once all machines had lost the same time, that looked like a step of the witnesses.
- **Fix.** A replica takes a small jump of its witness for a freeze if the timebases of two other voters have gained on its own within a second, and raises its baseline's upper bound.
  A voter's gain is the lower of those of its counter and of its baseline's lower bound, so neither a step nor one fast timebase feigns it. The jump must be below twice the interval's width plus 25 ms, because a delay can feign a gain.
  Three voters also no longer lower the upper bound of a baseline that has not widened: after three short freezes they cut true time out of it.
- **Rejected.** Raising the bound toward every baseline that contains the witness's time. Each copy is wider by a round trip, so the cluster would follow any series of small steps (`TestSmallStepsInTurnAreNotTakenForFreezes` guards that).
- **A first version** measured the jump from the arrival of the previous answer, and reset the covered step. On a busy machine, jitter then feigned freezes, and the cluster followed a step as before (`TestJitterEndsNoCoveredStep`).
- **Remains.** A freeze below 2 ms looks like a drift. During a covered step, short freezes still widen the interval downward.
- **Tests.** `TestFreezesInTurnDoNotAccumulate` and `TestShortFreezesInTurnLeaveNoLag`, with mutants.
