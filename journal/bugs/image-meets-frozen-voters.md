# A memory image that meets two frozen voters undoes a revoke (open)

**Found by** the simulator's seeds.

**How it shows.** a1 and a2 freeze when an image of c1 is taken. c1 acknowledges a revoke together with site b. Later the image and site a resume together,
with their old clocks and without a link to site b. They allow the grant until their witnesses are corrected or they hear site b.

**Why no fix exists.** Compare a run in which nothing freezes, and site b loses power at the instant of the image. In both runs a1, a2 and c1 start from the same memory and disks,
read the same clocks, and receive the same messages, so they act alike. A cluster that survives the loss of site b without an operator serves in the second run, and so in the first.
No lease helps, because none of the three has a clock that ran. By symmetry, one that survives the loss of site a lets the revoke be acknowledged. A fix must thus give up
one of the two sites, add a sixth voter, or have a signal from outside, such as a VMClock device.

**What was done.** With [sync leases](../decisions/sync-leases.md), each of the two voters must endorse the triple, so one frozen voter beside the image no longer suffices.

**Tests.** `TestKnownIssueOldImageMeetsFrozenVoters` is expected to fail. `TestYoungImageAndOneFrozenVoterReviveNoGrant` passes.
