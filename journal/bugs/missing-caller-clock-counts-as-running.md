# A stream without a caller's clock used a lease across a freeze

An independent model tester of the promises saw it once in a history.

- **Symptom.** Under `may-freeze` with `independent_callers`, a `CheckStream` response had an interval that ended 248 ms before the call. Such a check can miss an expiry or a revoke.
- **Cause.** A message without `caller_nanos` was recorded as the stamp 0. Only the comparison with the slower local timebase showed that this clock did not run.
  The host clock froze first, so the comparison passed, and the stream kept the lease when the witness counter froze too. The history does not record whether that stream had stamps; 30% of the tester's had none.
- **Fix.** A message without a stamp clears the stream's anchors, so under `may-freeze` its checks take a quorum round.
- **Cost.** None with running timebases, where such a stream took quorum rounds already.
- **Test.** `TestStreamWithoutCallerNanosIsNotMeasuredWhileTheHostClockIsFrozen`
