# A WebSocket behind the Java filter outlived its access

Found by a model's review of the project's own limits.

- **Symptom.** The endpoint received and sent messages without limit after a revoke or an expiry.
- **Cause.** The filter checks within the request's reads and writes. After the handshake, the container no longer uses the request.
- **Fix.** Tomcat upgrades through the filter's wrapper of the request, which thus gets the upgrade handler. `WebSocketGuard` takes the WebSocket from that handler's field, repeats the check every 500 ms, and closes the WebSocket at a refusal. It removes the message handlers first, because a client can ignore the close frame.
- **Second fix.** A model that tested the first found that a pause of the JVM closed valid WebSockets, and that the fragments of a message that had begun arrived for 33 s. A late check now gets 750 ms, and the guard shortens Tomcat's wait for the client's close frame. In that model's script, no valid WebSocket then closed, and fragments arrived for 2.8 s. Neither has a test.
- **Rejected.** A handler of the filter's own cannot wrap Tomcat's, which needs the container's socket. Invalidating the HTTP session closes an authenticated WebSocket in every container, but signs the user out.
- **Limit.** A container that upgrades without such a handler still hides the WebSocket. Only Tomcat was tested.
- **Cost.** Two checks a second for each open WebSocket. An outage of over 5 s closes it.
- **Test.** `TestPackages` ("a WebSocket ends with its access")
