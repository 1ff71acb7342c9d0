# Entitlements and requests

[elevation-workflow.md](elevation-workflow.md) later added bundles, stored groups, updates and extensions.

## Problem

Revoking an entitlement must end every grant that came from it, in constant time and without a clock, and checks must not become slower.
Suspending a subject must end its grants and pending requests just as quickly. A retry of any of these writes must return the original bytes.

## Ending an entitlement's grants

| Option | Revoke | Check | Verdict |
|---|---|---|---|
| List the grants and revoke each | One key for each grant | Unchanged | A large revoke blocks the revocation lane. |
| An entitlement ID in each grant, and a set of revoked ones | One key | Another field and another lookup, and a second kind of `ChangedIndex` | Changes the most delicate code for a rare case. |
| A hidden grant without actions as the parent of them all (chosen) | Six keys at any size, which a test asserts | Unchanged: the index already caches ancestor walks | The check index needed no change, and neither did its loading. |

Only the last was built. The hidden grant, the anchor, expires in 2200. A revoke shortens it to the end of the last grant that it can have, after which
it is reclaimed from the store like any grant. The index cannot shorten an expiry, so a revoked anchor stays in memory until the next restart.

Entitlements are immutable. With edits, each pending request would have to be judged against two versions of its rules.

## Ending a subject's pending requests

A scan does not see the uncommitted writes of the same apply, and its result would depend on how a replica batches entries. A mark for each subject,
compared at approval, would have to outlive a reinstatement. Instead a subject may have 16 pending requests, whose IDs are in one key.
A suspension closes them one by one, and the same limit keeps one subject from filling the approval queue.

Time-outs, expiries and revocations write nothing to a request. Its state is derived when it is read, from the floor and the revocation marks.

## Smaller decisions

- **Cancel and release are one write.** As two, a cancel that lost the race with the last approval would fail and leave the access working.
- **Groups have their own fields.** With a `group:` prefix in the subject field, a certificate whose Common Name is `group:admins` would have that group's role.
- **Outcomes hold the result.** A grant's result can be rebuilt from its request. An approval's depends on the state, so it is stored with the outcome.
- **A suspended subject cannot receive grants.** Checks know nothing of suspensions, so a later delegation would otherwise give it access again.

## Testing

The history checker reduces the workflow to grants and revocations, and separately looks for authority that nobody gave: too few approvals, an approval by
the requester, a grant after a denial. 300 simulator seeds acknowledged about 10,000 writes on requests, with results in all eight states, and none broke those rules.
