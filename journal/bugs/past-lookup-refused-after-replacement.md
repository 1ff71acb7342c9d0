# Past lookups were refused after a replacement or a restore

- **Found by:** the manual had admitted it.
- **Symptom:** a replaced voter refused past lookups that the others answered. After a restore, no voter answered for any earlier time.
- **Cause:** no voter fetched baselines, and any data loss disqualified the whole audit log as a source.
- **Fix:** a voter fetches the baselines that precede its own by an hour or more. With the rule `DataLossesRecordTheirFloor`, the state keeps the floor of the first data loss, and earlier times are answered from the audit log.
- **Still open:** baselines do not outlast a data loss, and backups have none. So the times between two losses are refused, and so are all earlier ones once the retention has removed the first record. No fix of that was tried.
- **Cost:** a rule of format 6, and one small request to each other voter every ten minutes.
- **Tests:** `TestReplacedVoterFetchesTheBaselinesOfPastLookups`, `TestPastLookupAfterRestoresAnswersOnlyForTimesBeforeTheFirst`. `TestKnownIssuePastLookupRefusesATimeBetweenTwoDataLosses` is expected to fail.
