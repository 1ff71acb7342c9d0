# Standbys without a link to the leader never returned

- **Found by** a model that tested version 0.5.0.
- **Symptom.** A site returned after a reduction while its link to the leader's site was broken. It refused every call, and the loss of the leader's site then stopped the cluster.
- **Cause.** The leader cost counted only the links to voters with a vote, so the leadership did not move to the site that reached the standbys.
- **Fix.** Each standby without a link adds to the cost. That penalty outweighs the round trips, but no link to a member.
- **Cost.** One handover, which can move the leader to a more distant site until the link heals.
- **Test.** `TestStandbysWithoutALinkToTheLeaderReturn`, with a mutant.
