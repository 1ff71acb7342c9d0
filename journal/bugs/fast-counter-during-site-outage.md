# A very fast timebase stops service while a site is down

Found by an independent model tester of the clocks.

- **Symptom.** Site a is down, and the counter of b1 runs 1,000 times too fast for 2 s. Checks and revokes fail until the site returns or the disks are confirmed.
- **Cause.** By that counter, two round trips outlast `max_unconfirmed_outage`, so b1 distrusts both peers, and only a trusted majority restores trust.
- **Rejected.** Measuring that timeout on the slower timebase did not end the outage, and let a node answer a memory image in two cases of `TestImageOlderThanTheTimeoutFormsNoMajority`. Restoring the trust when the witness returns was rejected by reasoning: b1 has the same inputs if its host clock and timers were slow, its peers are images, and its witness then steps back. The guarantees cover that case, because they measure an image's age on either timebase.
- **Remains.** The bug is open. It gives no wrong answer, and VMClock devices avoid it.
- **Test.** `TestKnownIssueFastCounterWhileASiteIsDown`.
