# Open: during a covered step back, freezes in turn make checks allow an expired grant

- **Found by** a model that tested the fixes of the clocks for version 0.6.0. Version 0.5.0 has the bug too.
- **Symptom.** All witnesses step back by 1.5 s, and the intervals cover both times. Three of five machines then freeze for 1 s, one at a time. Checks allow a grant 0.9 s after its expiry, also with `CONSISTENCY_QUORUM`.
  Many freezes of 20 ms on all machines do the same. After one or two long freezes, a frozen node can refuse with `CLOCK_UNCERTAIN` instead.
- **Cause.** A freeze moves a baseline back, toward the stepped witness. `followVoters` moves a baseline only toward the local witness, so it ignores the baselines that are wholly ahead and prove the freeze.
  Once three baselines lag, no upper bound reaches true time. [Short freezes](short-freezes-accumulate.md) leave no baseline wholly ahead at all.
- **Not tried yet.** Move to a baseline that is wholly ahead even away from the witness, if `checkStep` admits the witness from there. One voter with two fast timebases could then move every baseline away from correct witnesses,
  so that change needs its own analysis and fault tests. It would not cover short freezes.
- **Test.** `TestKnownIssueFreezesInTurnEndTheCoverOfABackwardStep` is expected to fail.
