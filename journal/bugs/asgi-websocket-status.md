# The ASGI middleware answered 403 to a WebSocket during an outage

Found by a model that tested version 0.5.0.

- **Symptom.** A valid grant got 403 while the agent was down, and so did a request without a user.
- **Cause.** It sent `websocket.close` for every status.
- **Fix.** It sends the status if the server has the extension `websocket.http.response`.
- **Test.** `test_refused_websocket_gets_its_status`.
