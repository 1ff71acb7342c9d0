# An independent check of sessions, authority, SCIM and the console

The third release fixes many faults that appear where two features meet. This check was made separately from those fixes. It repeated the original faults on dev clusters,
and then combined them with features that their tests leave out. All clusters had round trips of 1 ms, and shared 16 cores with other work, at a load average of 30 to 70.

## What failed

| Sequence | Result | Fix and test |
|---|---|---|
| Remove an action from a set with a precondition, as the console does; restore an earlier backup; run `replay-audit` | The replay stopped with `INVALID_ARGUMENT` on every run, and the action was allowed again. | The removal is built from its own fields. `TestReplayRepeatsOnlyWhatAChangeOfAnActionSetRemoved` |
| Rename a user and reuse the name; restore and replay; reinstate the name | The new holder got the former holder's groups. | The replay deactivates a user whose rename was lost. `TestRestoreRevivesNothingThatTheProviderEndedAfterTheBackup` |
| Send a SCIM change within five minutes of a data loss | 500, because its operation ID was closed. The webhook's record of a delivery had the same fault. | Both adjust the ID, with the console's code. `TestProviderCanPushRightAfterADataLoss`, `TestDeliveryIsRecordedRightAfterADataLoss` |
| Offboard a user that has a certificate; reuse the name | The certificate authenticated as the new holder. The manual only warned of it. | `TestReuseDoesNotReviveTheCertificateOfAFormerUser` |
| Approve a request; be renamed; have the name reused; approve again | One person gave both approvals. | `TestReuseDoesNotLetARenamedUserApproveTwice` |
| Reuse the name of an admin or a requester | The new holder could revoke the grants that the former had issued, and listed its requests. | `TestReusedSubjectCannotRevokeWhatItsFormerUserIssued`, `TestReusedSubjectHasNoRequestOfItsFormerUser` |
| Revoke 20,000 subjects among 100,000 sessions of one client | Revoked sessions ended up to 2 s late, and up to 6 valid ones ended. | See below. `TestFinishedCheckDoesNotWaitForTheMonitor` |

The faults of a reused name have one cause: a suspension hid what the former holder had left, and the reuse lifted it. The access policy now holds the index and time of
each subject's last reuse. A certificate has no time of issue, and ours start an hour early, so the rule compares its start with 61 minutes before the reuse.

The first fix of the lost rename looked for its suspension in the same audit record, and found none: security events and routine ones never share a record.
Repeating the rename itself was rejected, because it adds memberships. Repeating a suspension as the provisioner's was rejected too, because a routine
`active: true` would then lift it for a subject that the stale directory attributes to the wrong person.

A provisioner with a certificate still added members to its groups after its role was removed, because it had appointed itself. At first the manual only named `suspend-subject`. Such an appointment now counts
only while the caller has the role (`TestProvisionerAdministersItsGroupsOnlyWithItsRole`). Deleting the appointments with the role was rejected: that work grows with the groups, and a role can come from a credential's group.
Applying the rule to every creator was rejected too, because a former admin would lose a team that it leads.

### A mass revocation of subjects

The [earlier measurement](sessions.md#a-mass-revoke) revoked grants. The revocation of a subject can end a delegation to anyone, so every session is checked until it knows its delegators.
A goroutine profile showed 74,000 finished checks waiting for the monitor's lock, which the watch also needs. Results now join a list, and one goroutine records them together.

| Five runs each, the last three alternating | The last revoked session ended, after the last acknowledgement | Valid sessions that ended |
|---|---|---|
| Before | 1.40, 1.08, 1.98, 1.59, 1.00 s | 1, 0, 0, 0, 0, and 6 in the run that found the fault |
| After | 0.54, 0.54, 0.89, 0.75, 0.32 s | None |

The `Explain` calls that find the delegators still take 8 s or more. A check result that says whether its grant is delegated would spare most of them. That was not built.

## What held

| Area | Method |
|---|---|
| SCIM and an agent | 1,351 random operations against a model, with 133 races against a rename, 80 deletions of groups and 21 restarts of the agent. None of 31,920 answers of an agent with a scope was wrong. |
| Replay | Deactivations, deletions of users and groups, removals of members and nested groups, and removed roles stay in effect after a restore. A second replay succeeds. |
| Data of the second release | Inherited lists, `all_grants` and the new filters are right. Its users can be renamed, and its padded names still allow and can be offboarded. |
| A caller without a role | 25 queries returned no marked reason, group or subject of another person. The console refused the pages of other subjects, groups and requests. Page tokens were only read in the code. |
| Authors | With one scope by name and one by group, losing either stops the entitlement. No update that both widens and narrows revives it. |
| Middleware | 7,961 requests ran across takeovers between grants and memberships of 2 s, with the SDK and with `localcheck`. None was aborted, and a rename ended the open one. |
| `supervise` | A detached job that ignores `SIGTERM` ended within 0.14 s of a kill of either process or of the group, a SCIM deletion, and a rename. |
| Webhook | A receiver that takes 3.5 s got 10 messages once each, and break-glass after 0.11 s. An election during a post gave no duplicate at 3.5 s, and one at 12 s. A killed leader gave one. |
| Console | Every reported form, sent over HTTP without a browser, and the cluster page on both sides of three partitions. |
| Others | The tests of the SSH and PostgreSQL recipes, 19 mutants of the SDK and the agent, empty lines and half-closed connections, long serial numbers, `doctor` below a reserve, and imports with spaces. |

Not repeated: scim2-tester, a load of 8,000 users, the processor time of ending `exec` sessions, and the container image.

## What remains

- Assignments of inactive users count toward no quota. Only the limits of 250,000 users and 4,096 groups for each bound them.
- The new holder of a name can read the former holder's ended grants until they are purged, an hour after the suspension.
- An entitlement that the second release stored with a padded name can be narrowed only together with a correction of that name.
