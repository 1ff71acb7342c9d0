# A copied data directory hid a third lost disk

- **Found by:** a model's check of the first release; an independent model tester of rollbacks reproduced it on processes.
- **Symptom:** two disks were lost, and a replacement machine got an old copy of the third. The cluster started cold and allowed a revoked grant.
- **Cause:** nothing contradicted the copy, and its floor was recent.
- **Fix:** a disk with a history counts as an unfinished replacement on a machine that has no saved mark, or one that was saved under another peer key. The key is in the mark's padding, because a new checksum would make earlier releases discard the mark.
- **Cost:** under `saved_mark_beyond_restore`, a new peer key that is first loaded at a reboot costs a rejoin, unless the disk [shows a rotation](rotated-key-voids-saved-mark.md).
- **Tests:** `TestCopiedDirectoryHidesNoThirdLostDisk` and `TestSavedMarkOfAnotherPeerKeyProvesNothing`.

**Remains.** A second machine with a node's keys can still hide a third lost disk. It joins in place of the first, acknowledges a revoke with two voters, and all three lose their disks.
The first machine then returns with a disk that its own marks prove current. A voter that has heard the second machine exposes it by its link counter, so this takes two survivors that never did.
The two machines authenticate alike, and `node replace` avoids the case by issuing new keys. `TestKnownIssueSecondMachineWithTheSameKeysHidesAThirdLostDisk` is expected to fail.
