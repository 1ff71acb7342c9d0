# A handover for placement postponed a reduction

- **Found by** a model that ran simulator seeds with distant sites.
- **Symptom.** Two of six voters failed, and the leader handed over to a voter that was now better placed. The reduction missed the simulator's limit.
- **Cause.** Each leader measures the silence of the two voters anew, and a handover takes two round trips.
- **Fix.** A handover that only shortens round trips waits while two of six voters are silent.
- **Cost.** Such a handover follows the reduction.
- **Test.** `TestPlacementWaitsForADueReduction`.
