# The return of a standby stopped members that served

Found by a model that tested version 0.5.0.

- **Symptom.** Three members of a reduced membership served, and a standby returned.
  - If it was fenced, it gave up its Raft ID while the members committed an expansion by that ID. All five running voters refused until the sixth ran.
  - If it reached only the leader's site, the other two members refused for as long as that link was broken.
  - If it had missed 200,000 grants, revokes waited 10 s until it had applied them.
- **Cause.** After an expansion, every quorum of those voters needs the standby. The leader judged it only by its own link and by the synced index.
- **Fix.** The standby must also have applied the released index of up to 1 s ago. Every member that has a quorum must reach four of the six, by the links that the members and the standbys report. A fenced standby reports the members that it ignores as unlinked, so it first rejoins.
- **Cost.** The membership stays reduced while such a link is broken, or the standby trails by over 1 s. Once an expansion has begun, the cluster needs four of six, so three members stop if the standby fails again.
- **Tests.** `TestFencedStandbyJoinsNoExpansion` and `TestExpansionWaitsUntilTheStandbyHasAppliedItsBacklog`, each with a mutant, `TestStandbysThatOnlyTheLeaderReachesStopNoMember` and `TestExpansionLeavesEveryServingMemberAQuorum`.
