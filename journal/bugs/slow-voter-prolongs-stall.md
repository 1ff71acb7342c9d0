# A slow voter beside a lost one prolongs the stall of writes (partly fixed)

**Found by** a model that ran simulator seeds on the [sync leases](../decisions/sync-leases.md).

**How it shows.** One voter is lost, and another has a slow clock. Writes stall for 2.4 s. With a handover in that time, a racing check has waited for over 3 s, which is its timeout.

**Cause.** The read leases of the lost voter must end, the slow voter's cleared index must then trail for 850 ms, and the pin releases nothing for 410 ms. A new leader measures the lag anew.

**Fix.** The limit fell from 1.1 s, and a slow leader [no longer waits for a handover](pin-of-unlinked-voters.md). A voter now also reports whether its timebases disagree.
Its read leases can then end late, so the leader lets its cleared index trail for only 400 ms. The stall of the test fell from 2.4 s to 1.9 s.

**Cost.** `SyncState` has a new field, which earlier versions ignore. A voter with such a clock is excluded 450 ms earlier.

**Remains.** A slow disk, or a handover during the stall, still prolongs it. Followers could measure the lag too, which was not tried.

**Test.** `TestSlowClockBesideALostVoterStallsWritesBriefly` and a mutant.
