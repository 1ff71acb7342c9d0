# A voter that had not applied its own swap blocked a cold start

- **Found by** a model that ran simulator seeds.
- **Symptom.** Under sync leases, a rejoining replica crashed during its swap, and two other voters lost their disks before it returned. All five then waited for an election without end.
- **Cause.** The three voters with Raft IDs had interrupted leases, so they could elect no leader. The returning one was still a learner in its own applied membership, and reported that it could not vote.
  The other two therefore saw no blocked triple, and did not report the fence that starts a cold start.
- **Fix.** A peer also counts toward the triple if the local membership has its Raft ID as a voter. This changes only when a cold start begins, and `spec/coldstart.pml` starts those at arbitrary moments.
- **Cost.** None.
- **Tests.** `TestVoterThatHasNotAppliedItsSwapBlocksNoColdStart` and a mutant.
