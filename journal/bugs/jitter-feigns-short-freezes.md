# Jitter made the cluster follow witnesses that gain time

- **Found by** a model that tested the repair of [short freezes](short-freezes-accumulate.md). No release had the bug.
- **Symptom.** All witnesses gained 15 ms every 1.2 s, while each replica was paused for up to 20 ms several times a second. After 60 s, checks allowed a grant 0.73 s before its start, the floor was ahead of true time, and `doctor` found nothing.
- **Cause.** The repair measured a voter's progress between two replies against the local time between the two requests, which differ by the change in the delay. One late reply counted as a gain, and the loss at the next was dropped.
  Two such gains let each small step raise the baseline, and nothing bounded the sum.
- **Fix.** The repair is removed, so no jump of a witness raises a baseline. A version that counted only proven gains repaired almost no freeze.
- **Cost.** Short freezes in turn add up again, as in version 0.5.0.
- **Test.** `TestJitterLetsNoBaselineFollowSmallSteps`, whose six cases all fail with the repair.
