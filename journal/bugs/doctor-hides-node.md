# `doctor` omitted a refusing voter while another node was down

- **Found by:** an independent model tester of upgrades.
- **Symptom:** it named only a stopped check replica.
- **Cause:** any finding counted as the cause for every node that was not ready.
- **Fix:** that holds only while no node serves.
- **Cost:** none.
- **Tests:** `TestStoppedNodeHidesNoOtherWhileTheClusterServes`.
