# On whose authority an entitlement grants

## Problem

An issuer's grants end within its `max_ttl` of the role's removal, but an entitlement makes new ones. Format 2 therefore recorded the role binding that its
author had used, and granted only while that binding covered the entitlement. Two ways around that were found:

- If a credential group held the role, the binding stayed when the author left the group, also after her certificate was revoked.
- Every update made its caller the author. An admin who removed one requester from a former issuer's entitlement thereby reactivated it for the rest.
  So did a change of the description, and an update by another issuer.

## Credential groups

The cluster never learns that someone has left a credential group. It knows only that a credential showed the group, and until when that is valid.

| Option | Verdict |
|---|---|
| Refuse entitlements from an issuer that has the role through a group | Safe, but a team's leads could no longer manage the team's entitlements. |
| Require the group only in the author's own requests and approvals | Nothing stops unexpectedly, but a second identity that she has listed keeps the access. Used only for entitlements of format 2, which have no recorded credential, [until format 4](../bugs/format-2-entitlement-outlives-author.md). |
| End the entitlement with the recorded credential | Exact, but a token lasts about an hour. |
| The same, unless the caller whose write creates the grant could issue it anyway | Chosen. Every grant then rests on a credential that is valid at that moment, or on a binding by name. |

An entitlement that the issuer group approves thus lasts as long as the group's role. Any other that is defined with a token would stop within the hour, and a break-glass
entitlement would be found dead during an incident. It is refused when it is defined, with the two remedies in the message.

## Updates

The first idea was that an update which narrows keeps the author. But `ENTITLEMENT_NARROWED` means that something was removed, which also holds for replacing a requester,
and not for editing the description. The test is now whether the update widens anything, and even then an admin keeps the author whose scopes cover the result.
A change of author that would reactivate an entitlement is refused. Adding the first approver to a self-service entitlement does not count as widening.

## What else outlives its source

| Authority | Verdict |
|---|---|
| An admin's entitlements, grants and role bindings | Unchanged. An admin can appoint another admin, so no rule here could bound it. The audit log lists what to revoke. |
| An issuer's grants, and running elevations | Bounded by `max_ttl`, and the author's suspension [ends the elevations](../bugs/access-outlives-suspended-author.md). A renewal or an extension needs the authority again. |
| A pending request or an approval through a credential group | Bounded by `approval_timeout`, and void with a revoked certificate or a suspension. |
| Memberships that a former administrator of a group has added | Unchanged. They belong to the group, and its present administrators can list and remove them. |
