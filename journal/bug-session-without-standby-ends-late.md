# A session without a standby ends late when its site's replicas are cut off

A model found it in [a run with 2,100 sessions](bug-session-watches-saturate-replicas.md#recovery-at-the-full-load). It is open.

- **Symptom.** Clients with `DisableRemoteStandby` ended sessions up to 1.6, 2.0 and 2.2 s after their revokes in three runs. In a fourth, in which checks failed in bulk, it was 3.7 s, and 130 valid sessions ended.
- **Cause, by reading.** A session checks after 600 ms of silence, and the client dials another site only after a stall of 750 ms more.
- **Why it is open.** A fix is possible, and none was tried. A standby for each client with a session would cost connections and heartbeats.
- **Test.** `TestKnownIssueSessionWithoutAStandbyAsksAnotherSiteLate`
