# A power loss just after a node change prevented the cold start

Found by an independent model tester of the operator's tools.

- **Symptom.** The moved machine returned at its new address, but every voter dialed the old one.
- **Cause.** The commit index is synced only with the next entry, so the acknowledged change was unapplied on all disks until a cold start, which needs that node.
- **Fix.** An apply that changes the nodes flushes the state before it is reported.
- **Cost.** One flush for each node change, during which apply waits.
- **Test.** `TestAcknowledgedNodeChangeAppliesAfterAPowerLoss`, with a mutant.
