# One restored machine made the synced voters drop their list of nodes

Found by an independent model tester of the recovery fixes.

- **Symptom.** In a data loss after `node move`, one machine returned with its old `config.json`. No voter reached the moved node, so no cold start was offered.
- **Cause.** A synced list has no log index, so the list on any other voter's disk counted as newer.
- **Fix.** Without a Raft ID, a replica uses the newest synced list that it hears of, unless a disk has a later floor.
- **Cost.** None.
- **Test.** `TestSyncedNodesOverrideTheOlderDisksOfOtherVoters`.
