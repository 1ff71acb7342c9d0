# An action set with the name of a denied action blocked a file

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** Once a deny rule's renewal was due, every `apply` failed and wrote nothing. Removed subjects kept their access, and the rule could expire before the grant.
- **Cause.** A rule is renewed by a put, and a put refused an action that is the name of a set.
- **Fix.** From format 6, a put accepts the actions that the stored rule has. The trial of `apply` ignores sets with those names.
- **Cost.** The rule `StoredDeniedActionsAreAccepted`.
- **Test.** `TestSetWithTheNameOfADeniedActionDoesNotBlockAFile`.
