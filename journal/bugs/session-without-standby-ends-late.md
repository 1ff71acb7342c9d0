# A session without a standby ended late when its site's replicas were cut off

A model found it in [a run with 2,100 sessions](session-watches-saturate-replicas.md#recovery-at-the-full-load).

- **Symptom.** Clients with `DisableRemoteStandby` ended sessions up to 1.6, 2.0 and 2.2 s after their revokes in three runs. In a fourth, in which checks failed in bulk, it was 3.7 s, and 130 valid sessions ended.
- **Cause, by reading.** A session checks after 600 ms of silence, and the client dials another site only after a stall of 750 ms more.
- **Fix.** A session that is 200 ms old makes its client connect the standbys, as `exec` always did. The run with 2,100 sessions was not repeated.
- **Cost.** Such a client keeps a connection to each other site, with its heartbeats.
- **Test.** `TestMonitoredSessionConnectsAStandby`
