# After the loss of the leader's site, another site decided no check until the election

A model found it in [an hour of faults](../measurements/hour-of-faults.md), and reproduced it in the simulator. It gave no wrong answer.

- **Symptom.** Five `may-freeze` voters lost the leader's site b. In three cases, the replicas of one remaining site then decided almost no check for about 1.3 s, until a new leader was elected.
  The SDK moved their checks to the other site, which answered most of them after 220 to 320 ms. That made 30,626, 11,396 and 30,397 checks late. The other losses of that site made 36 to 1,534 late.
- **Cause.** The leader's last commit had reached one site and not the other. A quorum round counts once its replica has applied the barrier of each voter in the quorum, and only three voters were left.
  The site that trails has no source for that commit until there is a leader, which takes over a second under sync leases. In the simulator, the site with the lower applied index stalled in 9 of 18 cases, and no site in the others.
- **Fix.** Six voters already committed an entry that another voter has applied, if its hash matches (`ObserveApplied` in `internal/protocol/consensus/early_commit.go`). Five voters now do so too.
- **Why that is safe.** A voter applies only committed entries, and under sync leases only an endorsed quorum commits one. The hash covers the whole log through that index, so a second version from a memory image does not match.
  The follower must have synced the entry in its present term, and must still follow that term's leader. The step thus equals a delayed heartbeat with that commit index. It counts toward no quorum, and releases nothing.
  `spec/earlycommit.pml` has the step, and a mutant without the hash. The step commits no new entry, so the models of sync leases are unchanged.
- **What remains.** It cannot help a voter that lacks the entry itself, or that gets the report only after it has given up on its leader, 150 ms after that leader's last message.
- **Test.** `TestSurvivorsWithoutTheLastCommitDecideChecksBeforeTheElection`, which failed before, and the mutant "only six voters commit what another has applied". The [seeds](../measurements/seeds-of-0.6.0.md) ran with the fix.
  Two scenarios that withhold a commit from a voter now also withhold the applied hashes. A third depended on the phase of the leader's appends, and now drops them for longer. Their assertions are unchanged.
- **Cost.** A follower reads one hash of its log for each report that is ahead of its commit index. That was not measured on real processes.
