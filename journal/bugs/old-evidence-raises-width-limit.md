# After a freeze, old evidence can raise the limit of the decision interval's width

**Open.** A model found it with seed 6,071,000,167 of the simulator. Every interval contained true time, and no decision was wrong.

- **Symptom.** c2 answered checks with an interval of 521 ms, although `max_clock_uncertainty` is 500 ms. It had just been frozen for 481 ms, shortly after b1, and the cluster had no leader.
- **Cause.** After the freeze, the witness of c2 was behind. So were the witness of b1, and evidence from before the freeze, which the stopped timebases made look fresh.
  Those formed a quorum interval behind the baseline that c1 had already repaired. c2 therefore covered a step back, and a covered step does not count toward the limit.
  That ends when newer evidence arrives, when the old evidence expires, or when a commit raises the floor above the witness.
- **No fix was tried.** The replica cannot tell this from a real step back without newer evidence. Refusing meanwhile would change the cover of every step back, after the seeds of this release had started.
- **Test.** `TestKnownIssueOldEvidenceAfterAFreezeRaisesTheLimitOfTheWidth` is expected to fail. It exceeds the limit by 20 ms for about 0.8 s.
