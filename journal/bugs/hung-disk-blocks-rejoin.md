# One hung disk kept a rebooted site from rejoining

Found by a model that tested version 0.5.0.

- **Symptom.** A follower's disk hung, and a site without the leader rebooted. No write committed until the disk worked again, while checks still allowed. The rebooted voters said that no action was needed.
- **Cause.** The hung voter answered heartbeats, so the leader passed Raft's quorum check, but could not commit the admission of a learner. No cold start begins while a voter leads.
- **Fix.** A voter whose sync has hung for 10 s answers no heartbeat. A leader that needs it steps down, and the cold start proceeds without that disk.
  If the site was only cut off, and returns fenced, a quorum still has Raft IDs. That case still waits for the disk or for `confirm-disks`, and the status now names the disk.
- **Cost.** The cold start refuses checks for about a second.
- **Tests.** `TestHungDiskBlocksNoRejoinOfARebootedSite`, with a mutant, and `TestFencedVoterNamesTheHungDiskThatKeepsItFenced`.
