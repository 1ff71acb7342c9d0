# An outdated mark made a current disk count as old

- **Found by:** an independent model tester of storage.
- **Symptom:** three nodes started without their volumes, and stored `DISK_OLD` on the current disks once those were attached. Three hung witnesses had the same effect. Only `accept-data-loss` ended it.
- **Cause:** any other token in the witness's page counted as a rollback.
- **Fix:** the sync count decides. A disk that is ahead of the mark, or level with the mark of a start without a Raft ID, is merely unproven.
- **Cost:** none. Such disks count like those of rebooted machines.
- **Tests:** `TestOutdatedMarkMakesNoDiskOld`.

The first fix passed in the simulator and failed on processes: the outdated page also has outdated link counters, which made the node appear to be a memory image. They are now discarded with the mark.

An independent model tester of the fixes then lost a revoke through this one: a new machine counts from 0, so a copy from its predecessor was ahead of the mark, and its recent floor verified it. A second fix made every disk that is ahead of an exact mark need `confirm-disks`. The [log position in the saved mark](copy-from-replaced-machine.md) now tells the two cases apart (`TestCurrentDisksEndTheDataLossAfterARebootWithoutThem`).
