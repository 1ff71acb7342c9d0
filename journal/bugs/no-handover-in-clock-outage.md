# A leader with a hung disk kept leading during a clock outage

Found by an independent model tester of the disks.

**Symptom.** With silent witnesses and a leader whose syncs hung, bulk revocations stopped after about 1,400.

**Cause.** Every handover required a successor with a clock.

**Fix.** A leader without a clock that lags or stops accepts a successor without one, if none has one.

**Cost.** None.

**Test.** `TestLeaderWithAHungDiskHandsOverDuringAClockOutage`, with a mutant.
