# One batch of a group's administrator stalled all revocations

- **Found by:** the journal had suspected it, and an independent model tester of the model measured 38 to 45 s.
- **Symptom:** the batch joined a group with 40,000 ancestors, and then searched from it 2,000 times.
- **Cause:** the leader tries each search on the applied state, which lacked the batch's own membership.
- **Fix:** the sequencer adds up the ancestors of each caller's unreleased memberships, and weighs that caller's searches by at least that sum.
  Other callers' memberships count too if the search can visit one of their members, so two cooperating callers gain nothing.
- **Cost:** one more trial for each added member, and smaller entries in a bulk load of nested groups; not measured.
- **Rejected:** a step budget in apply, because step counts differ between replicas; one sum for all callers, with which one of them could slow everyone's removals.
- **Tests:** `TestSearchesAreWeighedByTheMembershipsThatPrecedeThem`, `TestSearchesAreWeighedByTheMembershipsOfOtherCallersThatTheyReach`.
