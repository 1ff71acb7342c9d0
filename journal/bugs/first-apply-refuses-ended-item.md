# `apply` refused an ended item while the time floor lagged

Found by a model that tested version 0.5.0.

- **Symptom.** On a new cluster, an item that had ended years ago was an error instead of being omitted.
- **Cause.** The plan took the floor for the time, and the floor is 0 until the first write.
- **Fix.** It uses the replica's interval, and creates nothing that ends within a second.
- **Test.** `TestPlanUsesTheIntervalWhileTheFloorLags`
