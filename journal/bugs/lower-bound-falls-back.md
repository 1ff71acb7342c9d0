# The loss of the last baselines revived an expired credential

Found by an independent model tester of the fixes.

- **Symptom.** Three machines were down during a clock outage, while an admin certificate expired. All five refused it, until the two that had not rebooted failed.
- **Cause.** The rebooted voters used the others' baselines only while replies arrived. The [shared lower bound](lower-bound-is-not-shared.md) came only from voters without a baseline. A replaced disk stored no lower bound either, because it had no saved baseline to renew.
- **Fix.** A voter's baseline raises the saved lower bound too, and a replica stores that bound without a baseline. Earlier releases ignore such a record.
- **Cost.** A baseline that was wrongly ahead refuses credentials at the rebooted voters until they have a baseline again.
- **Test.** `TestLowerBoundOutlastsTheLastBaselines`, `TestReplacedDiskStoresTheAdoptedLowerBound` and `TestAcceptedTimeLowersAnAdoptedLowerBound`, each with a mutant.
