# One revoke made the middleware refuse everybody on that connection

Found by an independent model tester of the clients.

- **Symptom.** After a revoke that followed a complete response, all requests on the kept connection got 503.
- **Cause.** The read deadline canceled the context of the whole HTTP/1 connection, and no write failed to close it.
- **Fix.** The middleware closes that connection.
- **Cost.** One reconnection after a revoke.
- **Test.** `TestRevokeEndsAnHTTP1Connection`
