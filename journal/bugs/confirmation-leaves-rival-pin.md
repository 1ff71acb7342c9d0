# A truthful confirmation let a memory image undo a revoke

**Found by** an independent model tester of the [sync leases](../decisions/sync-leases.md).

**How it showed.** Site a and c1 had pinned their triple. The partition changed, an operator confirmed the disks, and site b acknowledged a revoke with c1.
c1 then resumed from a 4 s old image and reached site a. Those three allowed the grant.

**Cause.** A pin is safe because a rival needs a lease from two of its members. A confirmation waives that, so site a kept a pin that was no longer true.

**Fix.** The confirmation makes c1 abandon that triple until one of the other two has ended its pin, so a later image refuses them. c1 also waits 6 s before it
endorses the rival, so an earlier image that has forgotten anything lacks over 5 s of run time. That second part fails if both timebases of the image conceal its age.
The Spin model has no confirmation.

**Cost.** Such a confirmation takes effect 6 s later.

**Test.** `TestImageAroundAConfirmationRevivesNoGrant`.
