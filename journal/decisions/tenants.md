# Tenants are scopes and a name prefix on a role

## Problem

An issuer for `acme/**` could not check or audit its own users, or create a group, and it listed the groups and action sets of every other tenant.

## Scopes

| Option | Verdict |
|---|---|
| A store for each tenant, as in OpenFGA | Every key, index and feed would need a tenant, and a grant could not span two. |
| One role bit, and a test of the scopes at each call site | A call site that nobody converted would treat a scoped auditor as a full one. |
| A second bit for a binding with scopes, which no verb has (chosen) | A verb accepts scopes only if `verbs.go` says so, so a forgotten site refuses. The test for an unscoped caller is the same instruction as before. |

`ResolvePermission` returns the same table's answer for all resources at once. The check process, sessions and watches cache it, because they have no policy at hand or need it for each event.
A check of an unscoped checker still tests one boolean.

A watch that loses a scope ends. Continuing would silently omit the revocations of connections that it guards. For the same reason a removal without a resource, such as
that of a member, is delivered to every scoped watcher, without its names.

## Name prefixes

The prefix is a field of a scope, so removal, dormancy, backups and the replay after a data loss needed no change.

Hiding names from lists was not enough. An issuer could grant its own resource to another tenant's group, and its auditor could then list the members. Such grants and delegations are refused.
A test as a user then found the same disclosure through an entitlement's requesters and through a condition's required groups, so those are refused too.
Deriving ownership only from the present bindings would expose a tenant's groups between the departure of one issuer and the appointment of the next, so a group and a set also record it.

Action sets stay readable by exact name. The tenant's users have no role, and the console must show them what their grants allow.

## Delegating approved access

A delegation depth on the entitlement would let a requester pass approved access to a colleague. The entitlement lists the possible delegates instead, and the depth is 1.

A requested grant can be shortened when its requester loses a membership, and the index assumes that no delegation outlasts its parent. Shortening all delegations would be unbounded work in one write,
so a grant that can be delegated is revoked in that case.

## Issuers of tokens

No subject prefix may start with another. The manual had suggested `serviceaccount:staging:` beside `serviceaccount:`, which this rule now refuses.
Only the issuer of sign-in supplies immutable user IDs, because another issuer could repeat the ID of a provisioned person.
