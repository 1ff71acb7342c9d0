# Declaring a group of SCIM disconnected it

Found by a model that tested version 0.5.0.

- **Symptom.** `apply` removed the administrator `service:scim`, and the provider's removals were refused.
- **Cause.** A group of the directory counted as having no owner.
- **Fix.** Declaring it needs `--take-ownership`. No plan removes its provisioner, and `--prune` does not delete it.
- **Test.** `TestApplyLeavesAGroupConnectedToSCIM`
