# A promotion let a removed certificate authority return

Found by a model that tested version 0.5.0.

- **Symptom.** Three of five voters had removed an authority. After `node promote`, one of them was restored with its old CA file, and the cluster trusted the authority again.
- **Cause.** `countVote` took fewer than a majority in `removed_by` for the names of another cluster, from whose backup this one was restored, and replaced them by all voters. A promotion raises the majority from three to four, so the three files that had never lacked the authority counted as having added it back.
- **Fix.** The list is replaced only if it has a name that is no voter.
- **Cost.** The rule `PromotionKeepsAuthorityRemovals` of format 6. A list that an earlier format has replaced stays so.
- **Tests.** `TestPromotionAddsNoVoteForARemovedAuthority` in both formats, and `TestStateOfAnAuthorityFollowsTheMajorityOfVoters`.
