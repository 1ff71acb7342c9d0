# The webhook kept retrying on a silent HTTP/2 connection

Found by an independent model tester of the connectors.

- **Symptom.** No break-glass message arrived in 150 s, although new connections worked.
- **Cause.** A timeout cancels an HTTP/2 stream and keeps its connection.
- **Fix.** Each attempt has its own connection.
- **Cost.** One handshake for each message.
- **Test.** `TestRetryDoesNotReuseASilentConnection`
