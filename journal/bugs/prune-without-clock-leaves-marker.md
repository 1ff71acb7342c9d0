# A role that `apply` pruned during a clock outage counted as removed by hand

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A run without a clock pruned a role and an entitlement. The next run declared them again, omitted both, and exited with 2.
- **Cause.** The release of [their markers](apply-returns-removed-role.md) needed a clock.
- **Fix.** From format 6, a `SetOwner` that only releases items needs no clock, so the release shares the batch of the removal.
- **Still open.** In format 5, unless a run without the items comes between the two.
- **Test.** `TestObjectsThatARunWithoutAClockHasPrunedCanBeDeclaredAgain`, `TestOnlyTheReleaseOfAnItemNeedsNoClock`. `TestKnownIssueRoleThatWasPrunedWithoutAClockInFormat5IsOmitted` is expected to fail.
- **Cost.** One rule of format 6.
