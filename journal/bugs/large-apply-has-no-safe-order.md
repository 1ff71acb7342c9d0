# An `apply` of over 100 definitions could allow what neither file allows

Found by a model that reviewed the known issues of version 0.5.0.

- **Symptom.** Sets, conditions and deny rules were then put one by one, in any order.
- **Cause.** The plan fell back from an atomic batch without knowing each put's direction.
- **Fix.** The puts that remove access come first, and those that add access last. The rest must fit one atomic batch, or the plan is refused.
- **Test.** `TestInterruptedApplyAllowsOnlyWhatOneOfItsFilesAllows`, `TestChangeWithoutASafeOrderIsRefused`
- **Cost.** Over 100 changed conditions or moved rules need several runs.
