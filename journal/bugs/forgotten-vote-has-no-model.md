# The rule for an image's forgotten vote had no model

**Found by** a model that read the journal. No failure was seen.

**The gap.** A candidate can still count a vote that a memory image has forgotten. A voter therefore trusts that image again only after it has applied an entry that
defeats every earlier candidate. That rule had an argument and a unit test, but nothing showed that it suffices.

**Result.** `spec/trust.pml` finds no violation in 3.1 million states, with two terms, two entries and one lease round that all voters share.
It finds two leaders of one term without the later entry, or without the comparison of the replies' terms, and a lost entry without the comparison of their logs. The code is unchanged.

For an image that no node distrusts, `spec/synclease.pml` checks the same property, and `TestTripleElectsNoLeaderBeforeItsPin` the code.
