# An agent reused an ended sublease

Found by an independent model tester of the clocks.

**Symptom.** A cut-off agent lost its witness while its host clock stepped back, and allowed a revoked grant until its next tick.

**Cause.** Both timebases were below the anchor, which counts as no elapsed time, and an ended sublease was never discarded.

**Fix.** A reading below the anchor is a clock fault, and the first tick after its end discards a sublease.

**Cost.** None.

**Test.** `TestEndedSubleaseStaysEndedWhenBothTimebasesStepBack`.
