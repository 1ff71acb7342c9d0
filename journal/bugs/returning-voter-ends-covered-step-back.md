# A returning voter ended the cover of a step back

- **Found by** a model that tested [the previous fix](joint-freeze-ends-covered-step-back.md) on real processes.
- **Symptom.** One voter was absent while the witnesses stepped back and the other voters froze together. After its return, every node allowed an expired grant for up to the size of the step, and `doctor` found nothing.
- **Cause.** The absent voter had heard no report of the step, so it moved its correct baseline back to those of the frozen voters. It then reported no step, which confirmed their freeze as a correction.
- **Fix.** A replica moves its baseline back to no voters while one of them reports a pending correction that the replica has not had itself (`followVoters`). The frozen voters then adopt its baseline.
- **Cost.** A voter whose two timebases both gain during a pending correction can renew the cover until `accept-time`.
- **Remains.** The drift bound widens the baseline of an absent voter by 0.5 ms per second on each side. After an absence of about 1,000 times the step, it refutes too little. This was reasoned, and not run.
- **Tests.** `TestReturningVoterEndsNoCoverOfABackwardStep` and a mutant.
