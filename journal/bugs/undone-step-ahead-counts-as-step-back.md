# While baselines lagged, an undone step ahead counted as a step back

- **Found by** a model that tested [a fix](lagging-baselines-hide-step-back.md) on real processes. That fix caused it.
- **Symptom.** After short freezes during a corrected step back, a witness went 3 s ahead and returned. Its replica refused with `CLOCK_ROLLED_BACK` until `accept-time`, and so did each voter that later froze or rebooted.
- **Cause.** While the baseline lags, each jump back adds to the covered step. The jump ahead had subtracted nothing.
- **Fix.** The replica retains the part of a jump ahead that exceeds the covered step, if that is at least 500 ms (`addLead`). Only the rest of a jump back adds to the step. A pending correction still covers the whole jump.
- **Cost.** If that jump ahead was a joint freeze that no other voter repairs, an equal step back goes unseen, as it does when no baseline lags.
- **Remains.** A restart of the replica during the step ahead forgets the lead, and the replica then refuses as before.
- **Test.** `TestUndoneStepAheadIsNoStepBackWhileBaselinesLag`.
