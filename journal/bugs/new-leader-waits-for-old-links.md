# A new leader that lacked links prolonged a stall by half a second

- **Found by** a model that ran the simulator's seeds on version 0.5.0, in seed 2,042,004,134.
- **Symptom.** After a partial partition of five `may-freeze` voters, a check waited for 3.25 s, where 3 s is its timeout.
- **Cause.** The election and the pin of three voters took 2.8 s. The elected leader could release nothing, and only the handover to a better-connected voter ended the stall.
  That waited 0.6 s for the voters to agree on their links, although those had not changed for 1.7 s.
- **Fix.** Until a leader has released an entry, that delay counts from the last reported change of its own or the successor's links.
- **What failed first.** Postponing the handover until the leader had released an entry prolonged the stall by 0.3 s.
- **Remains.** Near the longest supported distance, the round trips after two faults still exceed 3 s (`TestTwoFaultsAtTheLongestRoundTripStallNoWriteBeyondACheckTimeout`).
- **Test.** `TestNewLeaderHandsOverAtOnceUnlessTheLinksHaveJustChanged`, with a mutant. The seed failed without this change and passed with it, on code that had no other change of the protocol.
