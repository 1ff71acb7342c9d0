# Open: a retry returns the original outcome for only an hour

- **Found by:** a model that compared the manual with the requirements, which state no limit.
- **Symptom:** a later retry gets `RETRY_WINDOW_CLOSED`. It never runs again, and never gets a false outcome.
- **Cause:** outcomes are deleted an hour after their ID's timestamp.
- **Why no fix exists:** an outcome has an index and a time, which its request does not determine. Answering n retries therefore takes storage in proportion to n: 35 million outcomes a day at 400 writes/s.
  A finite disk must forget some, or refuse new writes, revocations included. Any window has this test, and the requirements themselves speak of retry windows that must not reopen.
- **Rejected:** answering from the audit archive. It moves the limit to 90 days without removing it. It also lacks the results and some refusals, and each voter drops records at its own disk budget, so replicas would answer one retry differently.
- **Test:** `TestKnownIssueRetryAfterAnHourHasNoOutcome` is expected to fail.
