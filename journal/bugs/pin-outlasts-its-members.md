# Three healthy voters wait after two members of a pinned triple fail (open)

**Found by** a model that ran simulator seeds on the [sync leases](../decisions/sync-leases.md), and on processes by an independent model tester of the promises.

**How it shows.** A partition makes three voters pin their triple. Two of them fail before the other two voters have restored their leases.
The three healthy voters then wait for a fourth or for `confirm-disks`.

**Cause.** The voter that both triples share could be an image from before the writes of the first. [No rule can tell](../../docs/contributing/protocol.md#the-undetectable-image).

**Remains.** Only the needless pins can be avoided. A leader [hands over](pin-of-unlinked-voters.md) instead, and a first campaign yields.
A pin still lasts for 600 ms under a new leader that has four voters.

**Test.** `TestKnownIssuePinOutlastsTwoOfItsMembers` is expected to fail.
