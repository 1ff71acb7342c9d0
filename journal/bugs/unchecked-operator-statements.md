# Three statements of an operator were never checked

Found by a model that read the manual, the journal and the tests.

- **Symptom.** `confirm-disks` after a restore, `accept-grants` before the replay, or a false `saved_mark_beyond_restore` revived revoked grants.
- **Cause.** The operator is asked because no node has the information, but evidence outside the nodes was not used either.
- **Fix.** `confirm-disks --audit-export` refuses if the export ends beyond the log of every connected voter. `accept-grants` requires `--without-replay`, or the receipt that a complete replay of the same data loss leaves beside the recovery certificate. From format 4, the API refuses `AcceptGrants` without `revocations_repeated`, which the command sets after that check. A replica refuses the declaration for a file on the file system of its data directory.
- **Cost.** A flag in a recovery without an export. An earlier release's `accept-grants` fails in format 4. A node with such a file does not start until it is moved.
- **Remains.** A false statement without such evidence still revives grants: the nodes' inputs equal those of a run in which it is true. The export is a file of the operator, so the API has only the caller's word: `revocations_repeated` equals the waiver, and `ConfirmDisks` equals the command without `--audit-export`.
- **Test.** `TestDisksMustCoverTheAuditExport`, `TestAcceptGrantsRequiresRepeatedRevocations`, `TestOnlyACompleteReplayOfThisDataLossPermitsAcceptGrants`, `TestMarkBeyondRestoreIsRefusedOnTheDataFileSystem`. `TestKnownIssueFalseConfirmationRevivesAGrant` shows the rest.
