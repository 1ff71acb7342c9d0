# A batch of group deletions exhausted the memory of every replica

Found by a model that tested version 0.5.0.

- **Symptom.** With 250 deny rules of 1,024 actions that except 16 groups, the deletion of those groups took every replica beyond 1.5 GiB, again at each start.
- **Cause.** Each deletion stored a complete version of each rule, at the cost that [the action sets' entry](action-set-writes-exhaust-memory.md) describes. At the limits, the actions of all rules have 512 MiB.
- **Fix.** The changes of that entry apply here too. Versions with equal actions also share them, in the summary and in the check index.
  From format 6 on, a deletion stores only each rule's remaining exceptions, under a key of their own. The leader counts the rules and conditions that a deletion changes, also through SCIM.
- **Test.** `TestEntryOfGroupDeletionsTakesBoundedMemory`, `TestSharedActionsOutlastTheirFirstVersion`
- **Cost.** The rule `RemainingExceptionsAreStoredApart` of format 6. Below that format, an entry still writes each changed rule once.
