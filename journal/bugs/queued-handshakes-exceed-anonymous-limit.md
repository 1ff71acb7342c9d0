# Idle anonymous connections stayed above their limit

Found by a model, from one failure of `TestIdleAnonymousConnectionsAreEvictedForCallers` in CI.

- **Symptom.** After a burst of connections on a busy machine, a port kept more idle connections without a credential than its limit. With 24 copies of the test on one core, 8 failed.
- **Cause.** A handshake that waits for a processor does not count against the limit, and only a new connection evicted an old one. When the waiting handshakes completed, nothing applied the limit to them. If they filled the port, it accepted no connection, and so evicted none.
- **Fix.** The periodic search for stale connections also closes the oldest anonymous ones above the limit.
- **Test.** `TestConnectionsThatLeaveTheHandshakeQueueAreEvicted`. The test that failed in CI is unchanged.
