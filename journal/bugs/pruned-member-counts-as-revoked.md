# A member that `apply` had pruned could not be declared again

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** Version 0.5.0, or a run without a clock, had pruned a member. When the file named it again, `apply` omitted it as revoked by hand.
- **Cause.** Those removals leave no `ended` marker, and a run without a difference did not add one.
- **Fix.** The first run that sees an undeclared revoked record writes its marker. [One case is open](first-run-after-unmarked-prune.md).
- **Test.** `TestMemberThatWasPrunedWithoutAMarkerCanBeDeclaredAgain`
