# The rules for memory images do not hold beside the second release (open)

**Found by** a model that reviewed the upgrade.

**How it shows.** While some voters run eba8a79, an image can form a majority with them and undo a revoke, even if they have heard the machine since the image was taken.

**Why no fix exists.** Those voters count any three messages, and send no link counter. If three of them are connected, no new code takes part in the decision.
With fewer, the new voters could refuse every triple that contains an old one. They would receive the same messages from an old voter after a short pause as from its image, so they would have to
refuse always, and the cluster would not survive the loss of a site during the upgrade. That would still not cover the first half of the upgrade.

The exposure ends with the upgrade: the link counter applies between any two upgraded nodes, and [sync leases](../decisions/sync-leases.md) start with format 4.

**Test.** `TestKnownIssueImageOfTheSecondRelease` is expected to fail.
