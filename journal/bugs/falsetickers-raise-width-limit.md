# Two falsetickers let an interval exceed `max_clock_uncertainty`

- **Found by** a model that ran simulator seeds.
- **Symptom.** Two witnesses drifted back while two other voters restarted. A replica with a correct witness decided with an interval of 504 ms, which contained true time.
- **Cause.** The quorum interval needed both wrong witnesses, so the replica covered its baseline, and raised the limit of the width by the part of the baseline outside the quorum interval.
- **Fix.** The limit rises only if the local witness has a step, or shares one with other voters.
- **Cost.** Such a replica refuses a few milliseconds of drift earlier.
- **Tests.** `TestTwoFalsetickersWidenNoIntervalBeyondTheLimit` and a mutant.
