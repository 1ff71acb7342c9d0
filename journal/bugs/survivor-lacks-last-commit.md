# After the loss of the leader's site, another site decides no check until the election

**Open.** A model found it in [an hour of faults](../measurements/hour-of-faults.md), and reproduced it in the simulator. It gives no wrong answer.

- **Symptom.** Five `may-freeze` voters lost the leader's site b. In three cases, the replicas of one remaining site then decided almost no check for about 1.3 s, until a new leader was elected.
  The SDK moved their checks to the other site, which answered most of them after 220 to 320 ms. That made 30,626, 11,396 and 30,397 checks late. The other losses of that site made 36 to 1,534 late.
- **Cause.** The leader's last commit had reached one site and not the other. A quorum round counts once its replica has applied the barrier of each voter in the quorum, and only three voters were left.
  The site that trails has no source for that commit until there is a leader, which takes over a second under sync leases. In the simulator, the site with the lower applied index stalled in 9 of 18 cases, and no site in the others.
- **Attempt.** Six voters already commit an entry that another voter has applied, if its hash matches (`ObserveApplied` in `internal/protocol/consensus/early_commit.go`).
  Removing its condition `UsesPairCommits` made the test below pass, and the default seeds still passed. It was not kept, because it changes when five voters commit under sync leases, and neither the models nor the whole simulator were run with it.
  It cannot help a voter that lacks the entry itself.
- **Test.** `TestKnownIssueSurvivorsWithoutTheLastCommitDecideNoCheckUntilTheElection` is expected to fail.
