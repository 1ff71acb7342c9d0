# Open: during a clock outage, a removal counts by the caller's time

- **Found by:** a model that reviewed the reports of removals.
- **Symptom:** the counts omit a live grant that expires before the time in the operation ID. The removal itself ends the grant.
- **Cause:** the log entry has no time, and the floor can be hours old.
- **Rejected without a prototype:** counting from a lower bound of the leader's time. A retry is answered until an hour after the ID's time, but a grant is
  stored only for an hour after its expiry, so the retries of the last minutes would get other counts.
- **Test:** `TestKnownIssueRemovalWithoutAClockCountsByTheCallersTime` is expected to fail.
