# One broken link of the first voter prevented every cold start

- **Found by:** an independent model tester of the core.
- **Symptom:** three reboots stopped the cluster until that link was repaired.
- **Cause:** only the first voter coordinated, and it needs an answer from all five.
- **Fix:** after 2 s, the first voter that reaches all five coordinates. Two attempts cannot share a candidate ID, so by reasoning an overlap only costs time; spec/coldstart.pml still has one coordinator.
- **Cost:** none.
- **Tests:** `TestColdStartOutlastsOneFault`, with a mutant.
