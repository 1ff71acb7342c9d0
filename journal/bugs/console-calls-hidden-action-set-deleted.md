# The console called a hidden action set deleted

- **Found by** a model that tested the changes after version 0.5.0. No release has the bug.
- **Symptom.** A scoped auditor without a name prefix was told that a live grant "allows nothing", and that its action set was deleted.
- **Cause.** `ListActionSets` omits a set that the caller may not read, and the console took every missing set for a deleted one.
- **Fix.** The console asks with `include_deleted`, and reports only a deletion that the response states.
- **Test.** `TestHiddenActionSetIsNotShownAsDeleted`.
