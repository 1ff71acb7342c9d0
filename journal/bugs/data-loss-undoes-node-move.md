# A data loss undid a node's move, and the cluster never served again

Found by an independent model tester of the operator's tools.

- **Symptom.** After `accept-data-loss` on disks from before `node move`, the moved voter founded the cluster, and no other could reach it.
- **Cause.** The synced `config.json` applied only until a node had a Raft ID. The surviving state's list, with the old address, then took its place.
- **Fix.** Recovery statuses carry a list that was synced after the sender's disk. The founder puts the newest into the entry of a data loss, and from format 4 it replaces the list of an older state. That also keeps retired keys retired. A restore clears `nodes_as_of`, because it can lower the floor.
- **Cost.** A machine that was restored with its old keys needs the new ones at once.
- **Test.** `TestDataLossKeepsTheNewerOfTheSyncedAndTheStoredNodes`.

A model tester of the fixes found that the move was still undone if the disks preceded format 4 and a check replica was down. A dated list shows that the cluster had reached that format, so the entry now raises it if all voters support it (`TestDataLossKeepsTheSyncedNodesOverDisksOfFormat3`).
