# One reboot beside a broken site link stopped most voters

- **Found by** a model that tested version 0.5.0.
- **Symptom.** The link between sites a and c was broken, and a voter of site b rebooted and rejoined. Only the leader served afterwards, until the link healed or an operator confirmed the disks. Five voters had the bug too.
- **Cause.** A node trusted a voter again only after direct replies from a quorum without that voter, and the nodes of sites a and c had none.
- **Fix.** The leader's replies carry its acknowledgements to a node that ignores a voter. That node restores its trust once it has applied an entry that the leader appended after a reply to it,
  and that a quorum without the ignored voters has acknowledged (`recovery.LeaderCoverage`). It counts no message of a voter that it distrusts.
- **Cost.** Two new fields in lease messages. A leader of an earlier version sends no acknowledgements, and a leader without a clock appends no entry, so the nodes then wait as before.
- **Tests.** `TestRebootsBesideABrokenSiteLinkStopNoVoter` enumerates the voter counts, the links and the rebooted voters. `TestLeaderCoverageNeedsALaterEntryAtAMajorityWithoutTheIgnoredVoter` covers the rule, and both have mutants.
  `spec/trust.pml` verifies it, and fails if earlier acknowledgements count.
