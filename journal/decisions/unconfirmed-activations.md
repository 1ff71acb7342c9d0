# An unconfirmed activation separates two holders

## The problem

An independent model tester reproduced these cases on the first version of [people](people.md). They have three causes.

| Cause | Cases |
|---|---|
| A person counted as one human while an activation was unconfirmed | Reinstating a new hire reinstated the leaver's admin certificate. A new hire kept that certificate from being offboarded. |
| One record for each subject held all dormant rights | Confirming a new hire's return from leave gave it the leaver's roles. A role that was removed after a rename returned. Roles did not follow a rename before the activation. A leaver's dormant right to approve hid the new hire's right to request. |
| Only some writes kept a person and its suspension together | Users that got a shared `externalId` by an update or in format 4 were two people. A link lost an admin's suspension. A corrected ID still identified its user. A suspension ended when its only subject passed to a new hire who was reinstated. |

## Invariants

1. No right and no reinstatement passes an unconfirmed activation. A suspension does, and so does the ban on approving one's own request.
2. An admin decides each activation separately.
3. If two people become one, an admin's suspension of either covers both.

The user's entry now has the list of its unconfirmed activations, and each dormant right names one of them. `findCertainHolder` divides a person at them.

| Option | Verdict |
|---|---|
| Refuse reinstatements and links until the confirmation | Simpler, but it blocks a new hire until someone knows the entry's history. |
| Make a new person at each activation, and merge on `--returning` | A returning user could approve its own request until the confirmation. |
| Make rights dormant at the rename of an inactive user | Entra ID renames every soft-deleted user, so each leaver would wait for a confirmation. The entry records the subject at its deactivation instead. |
| Merge activations beyond a limit | That is the original bug. The 33rd is refused. |
| Treat a deleted unconfirmed user as a new hire | Built first. The model showed a self-approval between its certificate and its other account. Such a person stays whole, and is reinstated one subject at a time. |
| Extend earlier suspensions when the upgrade merges users | An admin who suspended one of two accounts in format 4 would lose the other's grants at the upgrade. |

## The replay of an audit export

Every suspension in a quarantine covered one subject, because the replay repeats SCIM's suspension of a former name. An operator's own suspension therefore missed the person's other subjects.
The replay now marks its writes with `omits_other_subjects`. It also repeats links and confirmations of new hires, because both remove authority.
The first version repeated a new hire's link before the confirmation too, which joined it to the leaver.

## Verification

The first model test had no links, second accounts or role removals, and its admin answered for the oldest activation. The new one knows the human behind every subject, with three kinds of `externalId`.
Its first run failed on 22 of 600 seeds, for five causes in the new code. It now passes 900 seeds of 100 steps, and the suite runs 90 (`-seed-count`).
It requires only that nothing is wrongly allowed. The tests in `activation_test.go` require that rights do return.
