# A retry at another release returned another count

Found by the history checker, in a run of `TestMixedVersionsOffboardThroughSCIM`.

- **Symptom.** One `revoke-subject` had two outcomes during an upgrade.
- **Cause.** A replica computes the report when it answers. This version omits a grant that another write of the same entry has ended, and did so in every format, whereas earlier releases count it. The checker printed only one of the results, so this cause is from reading.
- **Fix.** A revocation from before format 4 is counted as before.
- **Cost.** Such a count can be too high, as it was.
- **Test.** `TestReportOfARemovalFromBeforeFormat4EqualsThatOfEarlierReleases`
