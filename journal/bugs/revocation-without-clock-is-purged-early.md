# A revocation during a clock outage was purged early

- **Found by:** independent model testers of the storage and of the histories.
- **Symptom:** its retry said "matched nothing", and the grant could not be read for the full hour.
- **Cause:** the purge was scheduled by the stale floor, and the report was derived from the present state.
- **Fix:** from format 4, the purge of such revocations counts from the first floor after the outage, and `Revoke` stores its report.
- **Cost:** the report's text in each outcome of a revoke, for an hour. The counts of a subject's revocation are still derived, so they can differ in the last
  minutes of the window of an ID that was ahead of true time.
- **Rejected:** a pause as long as the outage, which is too short for one of under an hour.
- **Tests:** `TestRetryOfARevocationWithoutAClockKeepsItsReport`.

The tester's script passes once its set-up runs [`confirm-disks` before `accept-time`](accepted-time-resumes-images.md), and gives that a `--tolerance`.
