# Terraform gave a leaver's rights to the next user of its name after drift or a changed key

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A correction of a group's administrators, or an edit of a grant's `resource`, gave the right to the new user, although the run warned that it was omitted.
- **Cause.** `Read` dropped the withheld subject from the state, so it looked newly added. `Create` accepted every reuse, also in a replacement that a key forces.
- **Fix.** The private state keeps the declared subjects. A plan fails if a key changes while a subject is withheld. A creation needed [a further fix](terraform-recreation-accepts-a-reuse.md).
- **Test.** `TestCorrectionOfDriftGivesNothingToTheNextUserOfASubject`, `TestChangedKeyGivesNothingToTheNextUserOfASubject`
