# A requester who was removed from an entitlement kept its running access

- **Found by:** a model that read the manual.
- **Symptom:** checks allowed until the request's end.
- **Cause:** a grant depends on its entitlement and its memberships, not on the list of requesters.
- **Fix:** from format 4, an update revokes the active requests of those who no longer match any requester. Each is a derived `revoke`, so watches, sessions of any SDK and the replay see it.
  A request stores the credential groups that the entitlement named. One from an earlier format is assumed to have any that remain.
- **Cost:** the removal of a group reads the entitlement's active requests in apply. Beyond 20,000 of those, or 2 MiB of ended ones, it is refused and changes nothing.
- **Unchanged:** the cluster cannot see someone leave a credential group. An author's loss of authority ends no running access, just as an issuer's ends no grant.
- **Sibling:** [access that an update keeps because of another stored group](kept-access-outlasts-group.md).
- **Rejected:** a hidden root for each requester, which needs no limit. Replacing names by a stored group of the same people would then end everyone's access.
- **Tests:** `internal/state/writes/elevation/entitlement_requesters_test.go`. The history checker has the rule too, because its workload can drop a live group.
