# `Explain` showed a former member its group's later grants

Found by a model that tested the console of version 0.5.0.

- **Symptom.** A removed member read the resource, actions, issuer and reason of a grant that the group got after the removal.
- **Cause.** `Explain` listed every covering grant of a group to which the subject had an ended path.
- **Fix.** A caller that may explain only its own checks gets no grant that began after a membership on its path had ended. The decision stays that of the check, with the grant's ID.
- **Cost.** Such a caller can get `REVOKED` or `EXPIRED` without a candidate.
- **Test.** `TestExplainHidesFromAFormerMemberWhatItsGroupGotLater`
