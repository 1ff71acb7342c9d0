# A leader pinned a triple although another voter had four links

**Found by** a model that ran simulator seeds on the [sync leases](../decisions/sync-leases.md), in 2 of 67,200.

**How it showed.** In a partial partition, the leader reached two voters that had no link with each other. Its disk then hung or failed, and the three healthy voters elected nobody.

**Cause.** The leader handed over only to a voter that had all of its links. It therefore pinned its own triple, which nobody could end without it.

**Fix.** It also hands over to a member of that triple with four links that include both absent voters.
A leader that was itself slow took its own link for one that it lacked, and waited 600 ms for a handover. It no longer does.
In a later seed, a candidate pinned its triple beside a voter with five links. Its first campaign now requests no pin there.

**Cost.** If that voter cannot win, the election takes one more timeout of up to 1.4 s.

**Tests.** `TestLeaderHandsOverToAVoterWithFourOtherLinks`, `TestFirstCampaignPinsNoTripleBesideAVoterWithFourLinks` and `TestSlowLeaderAwaitsNoVoterWithTheSameLinks`, each with a mutant.
