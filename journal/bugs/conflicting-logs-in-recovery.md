# Recovery silently replaced a log that had an acknowledged revoke

- **Found by:** an independent model tester of rollbacks.
- **Symptom:** a memory image of a leader was detected, but won the next cold start with the entries that it had appended meanwhile. In a second case, two rebooted voters rejoined a majority that an undetected image had formed, and discarded the revoke. All five then allowed the grant.
- **Cause:** a cold start compared only terms and indexes, and a rejoin compared nothing.
- **Fix:** offers carry the hashes of the last applied entry and of the last unapplied entry of each term. A voter commits to a set of offers only if no conflict is undecided; the rules are in docs/contributing/protocol.md. The probes of an intact voter carry its applied entry, and a voter that has applied another reports a fork.
- **Cost:** a decided conflict can cost one more attempt, about 3 s. An undecided one stops the cluster until `accept-data-loss`.
- **Tests:** `TestColdStartComparesTheContentsOfLogs`, `TestDetectedImageOfALeaderWinsNoColdStart` and `TestRejoiningVotersReportAFork`.

The undetected image still gives wrong answers until the two histories meet. The fork stays silent if the majority has compacted that part of its log by then, or if either side runs an earlier release.
