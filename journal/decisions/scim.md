# SCIM

Stored groups and suspensions were maintained by hand, so offboarding at the identity provider ended nothing in grantd.

## What to store

| Option | Problem |
|---|---|
| Nothing: the SCIM `id` encodes the name | A provider's lookup cannot tell whether a user exists. After a rename the `id` names the old subject, so offboarding suspends the wrong one. |
| Whole SCIM resources | Names and addresses would stay in the hash-chained audit log |
| A directory of ID, name, external ID and subject | The second release. A suspension ended the memberships, which were the only record of who belongs where, so a reactivated user had no groups. |
| That, and a list of groups only while the user is suspended | Not built. A member moves between two lists, so a replacement that reads them page by page can miss it. |
| That directory, and assignments by user ID | Chosen |

Apply cannot scan, because scans miss the uncommitted keys of its batch. Each user therefore has one value with its groups, and each group has keys for queries.
Format 2 stored neither. A user's first suspension or rename derives them from the check index, so the upgrade needs no pass over the memberships.

Replacing a group's members writes only the difference. Removing all and adding them again would end every running elevation at each push.

## Atomicity

The second release translated a request into existing writes by name, removals first, and relied on retries. That was the wrong guess: it considered failures
and not concurrency. A rename listed the memberships and added them again, which undid a removal in between. A deactivation lost the race for the entry's revision.
A rename that was refused at its second write had already suspended the user.

| Option | Problem |
|---|---|
| One write for each request | A group of 100,000 members would hold the apply path, and every revocation, for seconds. |
| One write with a list of changes in its audit event | The cascade search, the audit filters and the replay after a data loss all need new cases. |
| A reconciler in the background | The response would precede the effect. |
| One write for a user, and one idempotent write by ID for each member | Chosen |

A user's write runs its effects as **derived writes**. Each has its own position and audit event in the same log entry, so the readers of the audit log are unchanged.
`Deprovision` and `RemoveDirectoryMember` are revocations and take no revision. The tests run a rename before each API call of each kind of offboarding, and the reverse.

While releases are mixed, only the requests that remove access keep their old translation. Keeping all of it would have kept its faults.

## The cost of apply

A rename or an activation adds one membership for each group. `BenchmarkRenameUser` takes 0.57 to 0.72 ms for 31 groups, and 94 to 109 ms at the limit of 4,096
(three runs of ten). A log entry defers further such writes once it has visited 1,000 groups, and never defers a revocation.

Each offboarding leaves a suspended subject, and every change of the access policy copied all of them. After 250,000, `BenchmarkSuspendSubject` took 12 to 16 ms.
With 256 shards that copies share, it takes 48 to 59 µs (three runs each, on a busy machine).

The table has one run each, on five replicas with two cores each, where an idle revoke takes 0.1 s. 150 connections create 8,000 users, one group of all, and 20,000 groups of 13.

| | Second release | Writes by ID | And a sequencer weight of 4 |
|---|---|---|---|
| Creating the users | 11.5 s | 6.7 s | 6.1 s |
| Creating the group of all | 2.5 s | 3.0 s | 4.9 s |
| Creating the small groups | 92 s, and 1,385 failed by the quota | 100 s | 110 s |
| Another caller's revokes meanwhile, p99 | 154 ms | 347 ms | 257 ms |
| Reading the group of all, median | 203 ms | 330 ms | 363 ms |
| A deactivation, median | 216 ms | 101 ms | 100 ms |
| Removing one of 8,000 members, 25 at once, median | 3,785 ms | 122 ms | 112 ms |

A removal no longer lists the group. Bulk loading became dearer: a similar load took 70 µs for each write in apply, against 41 µs with `AddMember`.
The weight recovers about half of the delay to other callers. The cause of the rest was not profiled.

## Authority

A static token at a third party should not be an admin, so there is a role `provisioner`. A provider sends `active: true` with routine updates, which would lift
an admin's suspension of a leaked account. A suspension therefore records whether only a provisioner made it. An admin's is copied to the user's next subject.
Moving it would let the token free the old subject, by a rename and a new user.

Roles do not follow a rename, or the token could rename an admin to any name. They are removed when another user takes the subject, not when the first gives it up.
That also covers the names given up in format 2, and lets a user that is renamed back keep its roles. Entitlements are in memory and can be searched. Groups
cannot, so an appointment counts only if it is newer than the subject's last reuse.

A deleted group's name is still never used again, because entitlements and scripts refer to it. The provider's new group gets a suffix instead.

## The protocol layer

The second release used `github.com/elimity-com/scim`. It validates every attribute, also those that are dropped, and refused Entra ID's `manager` as a string
together with the deactivation beside it. Filtering the body of a user's `PATCH` missed `PUT` and groups. The library also permits no 503, and sends an empty
`documentationUri`. The handler now reads the five stored attributes itself. It keeps the library's filter parser, which leaves JSON escapes in strings and refuses lowercase `\u00fc`.

scim2-tester 0.6.6 passed 14 checks of the second release, and ran none on users or groups. It now passes 92 of 93. The other removes `active` and expects it to be
absent, whereas grantd deactivates the user. Neither Okta nor Entra ID could be run here.
