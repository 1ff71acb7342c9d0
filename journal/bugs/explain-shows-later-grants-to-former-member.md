# `Explain` showed a former member its group's later grants

Found by a model that tested the console of version 0.5.0.

- **Symptom.** A removed member read the resource, actions, issuer and reason of a grant that the group got after the removal.
- **Cause.** `Explain` listed every covering grant of a group to which the subject had an ended path.
- **Fix.** A caller that may explain only its own checks gets no grant that began after a membership on its path had ended. If that grant decides, the decision is that of the first visible candidate that has ended, or `NO_GRANT`. `Check` still names the grant, because its answer does not depend on the caller.
- **Cost.** For such a caller, `Explain` and `Check` can give different reasons for a denial.
- **Test.** `TestExplainHidesFromAFormerMemberWhatItsGroupGotLater`, `TestExplainDecisionNamesNoHiddenGrant`. `TestKnownIssueCheckOfAFormerMemberNamesALaterGrantOfItsGroup` is expected to fail.
