# One undecided first check failed `exec`

Found by a model that read the manual, the journal and the tests.

- **Symptom.** Session tests failed on a starved machine. A user would get exit code 75 during any election.
- **Cause.** A check asks each replica once, although `--timeout` is described as including retries. [A stall near a takeover](session-ends-at-takeover.md) caused another of those failures.
- **Fix.** `exec` and `admit` repeat an undecided first check for up to `--timeout` or `--grace-period`, whichever is shorter.
- **Cost.** `exec` fails later if the cluster is down.
- **Test.** `TestFirstCheckOfASessionIsRepeatedWhileUndecided`
