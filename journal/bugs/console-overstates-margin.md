# The console overstated how many failures the cluster tolerates

- **Found by:** an independent model tester of the console.
- **Symptom:** with two witnesses of 2 s uncertainty, it found no problem and a margin of two.
- **Cause:** an overlapping interval of any width counted as healthy.
- **Fix:** the status has `max_clock_uncertainty`, and a wider interval is `clock_uncertain`.
- **Cost:** it assumes that all voters have one limit.
- **Tests:** `TestDiagnoseLocally`.
