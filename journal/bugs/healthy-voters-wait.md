# Healthy, connected voters wait for another voter or an operator

Found by independent model testers of storage, upgrades, clocks and the core, and by a model that read the manual. No rule was changed.

In each case, a second run gives the waiting voters the same memory, disks, messages and clock readings, although they lack an acknowledged revoke.
A protocol that serves in the first run therefore allows a revoked grant in the second.

| The voters wait after | The second run |
|---|---|
| c1's process is down while b1 and b2 reboot and rejoin. Site a fails, and c1 starts. | Site a commits the revoke with b1 as it loses its link to b2. It fails, and b1 resumes from an image of the moment before. c1 has no counter with b1's new boot, and cannot tell an image's gap from the time of the reboot. If b2 resumes too, no voter measures that gap, however long it is. |
| The link between sites a and c is broken for over T. Site b fails as it returns. | Site b loses its link to site a, commits the revoke with c1, and fails. c1 resumes from an image of the moment before. Site a has had no round trip with c1 since. |
| Site b is down, and a2 returns to the second release. | Site b is only cut off. a2 reaches it first after its restart, commits the revoke, and resumes from an image of that restart. That release has no counter and no run time. |
| One voter is missing, and the others have had no majority for over T. | The missing voter commits the revoke with two others, which then resume from images of the start of the outage. If only three are connected, one image suffices. |
| A site is down, and a third machine reboots. | The site is only cut off, and commits the revoke with that machine, which is then restored from a snapshot. |
| Three machines reboot, or a site loses power and a third machine reboots before it returns. | The three commit the revoke behind a partition, and are restored from snapshots. |
| Under `max_unconfirmed_outage`: all five machines reboot after a long clock outage. | The snapshots are from early in the outage, and older than the setting. The floor has stood still since, so it dates no disk. |

An independent model tester checked the rows. The fourth and the fifth are proofs within the fault model. The last two need three restores, which the manual promises to refuse.

The first three are a trade-off, not an impossibility: their second run has a young image, against which the manual promised nothing when they were found. A voter's log could prove an image younger than T, and so admit it without breaking the written promise for older ones.
That was rejected, because it would turn a refusal into a lost revoke for the young ones.

Two refusals under `max_unconfirmed_outage` are conservative. If only three machines reboot after a clock outage, a revoke that the other two have just appended could date their disks.
The tester's script for that case expects service, and so still fails. A copy passes that requires a refusal until `confirm-disks`, and then both the valid grant and the revoke on all five.
And a disk that was recent when its process started becomes unverified by waiting for a site that has no power.
Judging its age at the start needs a time at that start. A node without a quorum has only its own witness, which a restore rolls back too, or its own timebases, one of which may run fast.

VMClock devices or `saved_mark_beyond_restore` exclude the images, and the latter the restores too.

**The way out.** On real processes, `status` and `doctor` named it in each case, and it restored service: starting the site in the fifth row, and `confirm-disks` in the others.
The status now says that a disk's time is that of its last write with a clock. `TestKnownIssueVoterThatMissedRebootsIsDistrusted`, `TestKnownIssueLongBrokenLinkIsDistrustedAfterASiteFails` and `TestKnownIssueRollbackToTheSecondReleaseNeedsThreeOtherVoters`
show the first three rows, and require that the confirmation ends them.
