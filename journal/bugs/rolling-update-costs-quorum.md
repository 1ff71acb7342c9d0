# A rolling update of the Helm chart could cost the quorum

Found by a model that listed the limits in the documents of version 0.5.0.

**Symptom.** An update restarted its first pod while other voters were down, and the releases of different regions did not wait for each other.

**Cause.** A StatefulSet with `Parallel` looks only at the pods that it has updated, and only within one Kubernetes cluster.

**Fix.** A `pre-upgrade` hook asks `/readyz` of all regions' voters, and fails unless one more than a quorum are ready. With several releases, the set of ready voters must also be unchanged for 20 s, which
a running update prevents. Each release starts only at the beginning of its own turn of 25 s by the wall clock, so two that are started together see each other.

**Other options.** A `preStop` hook would guard every restart, but it cannot tell an update from an uninstallation, whose last four pods would wait until their grace period ends.
A `pre-rollback` hook would refuse the rollback of an update that has stopped two voters, which is when a rollback is most needed.

**Cost.** With three releases, an update starts 20 to 95 s later. A voter that fails after the hook is not noticed, and neither `helm rollback` nor `helm template` runs it.

**Test.** `TestUpdateNeedsASpareVoter`, `TestConcurrentUpdatesOfThreeReleasesKeepTheQuorum` on simulated time, and a refused update in `TestReleaseServesThroughUpdatesAndRecoversFromLostVolumes`. `TestKnownIssueOnlyAnUpgradeWaitsForASpareVoter` is expected to fail.
