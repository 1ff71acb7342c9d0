# `accept-time` did not end the cover of a step back

- **Found by** a model that tested the fixes of the clocks for version 0.6.0. No release has the bug.
- **Symptom.** After all witnesses stepped back by 1.5 s, every `accept-time` reported that no node had adopted the time. Grants stayed uncertain for the last 1.5 s of their validity.
- **Cause.** A replica still held the other voters' replies from before the acceptance. Three of those baselines were ahead, so `findBaselineAhead` took the acceptance for a freeze, and restored the baseline and the step.
- **Fix.** For 4 s after an acceptance, the lifetime of an acceptance and of a reply, a replica follows no baseline away from its witness and no voter's step (`appliedAcceptance`).
- **Cost.** A freeze during another step back within those 4 s is repaired only after them.
- **Tests.** `TestAcceptanceEndsTheCoverOfABackwardStep` and a mutant.
