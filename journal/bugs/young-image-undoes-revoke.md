# One young memory image undid a revoke

**Found by** the simulator's seeds. An independent model tester of rollbacks reproduced it on processes.

**How it showed.** Site a was cut off, and c1 acknowledged a revoke together with site b. c1 then resumed from an image of a few seconds' age, and reached
only site a. Those three allowed the revoked grant.

**Cause.** Any three voters formed a quorum, and two quorums could share only the voter that had forgotten the revoke. Nothing distinguishes that image from a paused machine.

**Fix.** [Sync leases](../decisions/sync-leases.md), on `may-freeze` machines that have neither a VMClock device nor `saved_mark_beyond_restore`. That file has the costs and the failed attempts.
Two such images, or one of a machine that is declared `continuous`, still have this effect.

**Tests.** `TestYoungImageRevivesNoGrant`, `TestImageWithinASyncLeaseForksNoLog`, `TestYoungImageSeeds` and, on processes, `TestYoungImageRevivesNoRevokedGrant`.
`TestKnownIssueTwoYoungImages` and `TestKnownIssueYoungImageOfAContinuousMachine` show what remains.
