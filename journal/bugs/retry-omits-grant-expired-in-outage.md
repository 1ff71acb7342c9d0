# Open: a retry's report omits a grant that expired during a clock outage

- **Found by:** an independent model tester of the histories.
- **Symptom:** a grant expires during a clock outage, and its subject is revoked later in that outage. The report counts the grant, by the stale floor. A retry over an hour after the expiry says "matched nothing". No access returns.
- **Cause:** the counts of `RevokeSubject` and `SuspendSubject` are not stored. Each retry counts the records again, and an expired one exists for one hour.
- **Not tried:** storing the counts makes the apply of a revocation grow with the subject's grants. Retaining expired records for longer after an outage changes when every record, listing and request ends.
- **Test:** `TestKnownIssueRetryOmitsAGrantThatExpiredDuringAClockOutage` is expected to fail.
