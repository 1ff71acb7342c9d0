# During a clock outage, a removal counted by the caller's time

- **Found by:** a model that reviewed the reports of removals.
- **Symptom:** the counts omitted a live grant that expired before the time in the operation ID. The removal itself ended the grant.
- **Cause:** the log entry has no time, and the floor can be hours old.
- **Fix:** from format 6, a leader without a clock puts its confirmed upper bound of the time into each proposal. The counts follow the earlier of that and the ID's time, and a retry over an hour after it gets `RETRY_WINDOW_CLOSED`, as with a clock. A leader without such a bound knows nothing better than the ID.
- **Rejected:** a lower bound. A grant is stored only for an hour after its expiry, so a retry within the promised hour could get other counts.
- **Cost:** 10 bytes for each proposal during an outage. A grant that expires within the bounds is not counted.
- **Test:** `TestRemovalWithoutAClockCountsALiveGrantThatExpiresBeforeTheCallersTime`, `TestRemovalDuringAClockOutageCountsByTheLeadersTime`.
