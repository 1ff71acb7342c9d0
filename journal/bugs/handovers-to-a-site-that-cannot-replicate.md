# The leader kept handing over to a site that could not replicate

- **Found by** a model that tested the fixes for version 0.6.0.
- **Symptom.** The best-placed site answered lease rounds, but its large packets were lost. The leadership moved there every few seconds, and each attempt paused writes for 0.3 to 0.4 s. No answer was wrong.
- **Cause.** `Handover` judges a successor by its lease replies and its reported cost, and forgot its attempts at the end of each term.
- **Fix.** Each handover that only shortens round trips doubles the delay of the next, up to 192 s, until a successor has led for 10 s. Handovers for any other cause keep their delays.
- **Cost.** The leadership returns to a repaired site up to 192 s later. Until the repair, each voter that leads still makes one attempt in that time.
- **Tests.** `TestHandoversToASiteThatCannotReplicateBackOff`, `TestPlacementDelayDoublesAcrossTermsUntilASuccessorLeads` and a mutant.
