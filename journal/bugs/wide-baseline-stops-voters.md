# During a step back with a site down, one freeze stopped the two voters that kept running

- **Found by** a model that tested the fixes of the clocks for version 0.6.0.
- **Symptom.** One of three running voters froze for 1 s behind a partition. After the heal, the other two answered `CLOCK_UNCERTAIN` for good.
- **Cause.** The frozen voter adopted a wide baseline from a reply with a long round trip, which two voters cannot narrow. The others added its upper bound to their intervals after they had set the limit of the width.
- **Fix.** During a common step back, that bound counts as part of the cover.
- **Cost.** The upper bounds can be up to 0.5 s further ahead until the step ends.
- **Tests.** `TestWideBaselineStopsNoVoterDuringABackwardStep` and a mutant.
