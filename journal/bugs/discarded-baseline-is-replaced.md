# A heartbeat brought a discarded baseline back

Found by the simulator, in a sweep that a model ran.

- **Symptom.** Two voters had been frozen for 6 s, and the other three rebooted. All five then refused correct witnesses until `accept-time`.
- **Cause.** A rebooted voter discarded its [provisional baseline](frozen-baselines-bind-reboots.md), but kept the error of the step until its next poll. Meanwhile it took a frozen voter's baseline from a heartbeat as a replacement, which is not provisional.
- **Fix.** The error ends with the baseline.
- **Cost.** None.
- **Test.** `TestDiscardedBaselineIsNotReplacedByAFrozenOne`, with a mutant.
