# A returning voter ended the cover of a step back

- **Found by** a model that tested [the previous fix](joint-freeze-ends-covered-step-back.md) on real processes.
- **Symptom.** One voter was absent while the witnesses stepped back and the other voters froze together. After its return, every node allowed an expired grant for up to the size of the step, and `doctor` found nothing.
- **Cause.** The absent voter had heard no report of the step, so it moved its correct baseline back to those of the frozen voters. It then reported no step, which confirmed their freeze as a correction.
- **Fix.** A replica moves its baseline back to no voters while one of them reports a pending correction that the replica has not had itself (`followVoters`). The frozen voters then adopt its baseline.
- **Cost.** A voter whose two timebases both gain during a pending correction can renew the cover until `accept-time`.
- **Remains.** The drift bound widens the baseline of an absent voter by 0.5 ms per second on each side. With a step of 1.5 s, the cover holds after an absence of 30 minutes, and ends after one of 60.
  `TestKnownIssueLongAbsentVoterConfirmsAJointFreeze` is expected to fail. No fix was attempted.
- **Tests.** `TestReturningVoterEndsNoCoverOfABackwardStep` and a mutant.
