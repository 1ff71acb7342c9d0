# A new leader of three voters never committed

**Found by** a model that ran simulator seeds on the [sync leases](../decisions/sync-leases.md), and on processes by an independent model tester of them.

**How it showed.** With one voter down, a graceful stop of the leader stopped all writes without end.

**Cause.** The successor limited each unendorsed acknowledgement to its own commit index. A follower with a higher one ignored every append from there, so it never sent an endorsed acknowledgement.

**Fix.** The limit starts at the last entry of the earlier terms, which Raft never commits by counting. It costs nothing.

**Test.** `TestTripleServesIfAFollowerHasCommittedMoreThanItsNewLeader`.
