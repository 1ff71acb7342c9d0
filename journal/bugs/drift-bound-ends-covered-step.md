# A small step was followed once it had lasted 2,000 times its size

Found by a model that read the manual, the journal and the tests.

- **Symptom.** Seven minutes after all witnesses had stepped by 200 ms, intervals missed true time by 183 ms.
- **Cause.** Nothing narrowed a baseline during a step, so the drift bound widened it until it reached the witnesses.
- **Fix.** While the stepped witnesses run at the right rate, they measure the elapsed time, and the baseline keeps its offset from them, with a margin of 25 ms.
- **Cost.** After a correct step or a short freeze of all five machines, intervals stay wide until `accept-time`, and such steps add up toward the limits.
- **Rejected.** Covering the widening baseline without end would make intervals 3.6 s wider each hour, and stop all checks after four.
- **Remains.** A step below the margin plus about twice the interval's width is followed, as a drift is. Each restart measures the offset anew, and loses that much at one replica.
- **Test.** `TestSmallStepStaysCoveredBeyondTheDriftBound`, with a mutant.
