# The manual's registration of the servlet filter left every WebSocket unchecked

- **Found by:** two models that tested the enforcement points of version 0.5.0.
- **Symptom:** a handshake got 101 and the endpoint's data after a revoke, and without a user.
- **Cause:** the manual passed `isMatchAfter = true`, which puts the filter after Tomcat's `WsFilter`. That one upgrades the connection and ends the chain. The tested service passed `false`.
- **Fix:** the manual passes `false`, and the tested service has the manual's line and a WebSocket. A filter cannot change its own position, so applications must change that line.
  Express has no hook for the `upgrade` event, so the manual says which call to make there.
- **Test:** `TestJavaServiceRegistersTheFilterAsTheManualDoes`, and the handshakes in `testMiddleware` of `test/sdk`.
