# The history checker expected a grant to everyone to allow a suspended subject

Found by a model that ran new seeds with `-policy`.

- **Symptom.** 56 of the seeds 7,100,001 to 7,100,128 reported a wrong refusal or a wrong reason. Each refusal named a grant to the group `*`. The three seeds in CI passed.
- **Cause.** A suspension has come to end access through such a grant, and the checker still made every subject a member of `*`. It would therefore also have accepted an allow for a suspended subject.
- **Fix.** The checker gives each subject a membership of `*` that counts as revoked while the subject is suspended. It now requires `REVOKED` during a certain suspension, and `ALLOWED` after a certain reinstatement.
- **Test.** The cases with "everyone" in `TestGraphCheckHasOnlyThePermittedReasons`, `TestGrantToEveryoneExcludesASuspendedSubject`, and the mutant "a grant to everyone allows a suspended subject". The 128 seeds pass.
