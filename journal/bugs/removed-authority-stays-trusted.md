# A removed CA stayed trusted on open connections

Found by an independent model tester of the clients.

- **Symptom.** An agent returned `ALLOWED` from an untrusted server without a limit.
- **Cause.** Only a change of the caller's certificate replaced the connections.
- **Fix.** The client verifies each server's certificate again every second, from a cache while the CA file is unchanged, and replaces its connections if one fails.
- **Cost.** One cached verification a second for each connection.
- **Test.** `TestRemovedAuthorityEndsOpenConnections`
