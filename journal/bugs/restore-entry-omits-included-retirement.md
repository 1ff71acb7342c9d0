# A restore entry of version 0.5.0 could give another trust record when it was repeated

- **Found by:** a model that read the changes since version 0.5.0. No release has the bug, and it was shown only by a unit test.
- **Symptom:** if the entry had a signed retirement whose keys another one of the same authority also listed, version 0.5.0 stored both, and the repetition only the other one.
- **Cause:** `trust.HasRetirement` began to count such a retirement as present, and `Machine.Restore` called it in every format.
- **Fix:** without the rule `RetirementsAreKept`, a restore omits a signed retirement only if the record has an equal one.
- **Test:** `TestRestoreOmitsAnIncludedRetirementOnlyFromFormat6`.
