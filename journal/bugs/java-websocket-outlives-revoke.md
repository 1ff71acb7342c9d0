# A WebSocket behind the Java filter outlived its access

Found by a model's review of the project's own limits.

- **Symptom.** The endpoint received and sent messages without limit after a revoke or an expiry.
- **Cause.** The filter checks within the request's reads and writes. After the handshake, the container no longer uses the request.
- **Fix.** Tomcat upgrades through the filter's wrapper of the request, which thus gets the upgrade handler. `WebSocketGuard` takes the WebSocket from that handler's field, repeats the check every 500 ms, and closes the WebSocket at a refusal. It removes the message handlers first, because a client can ignore the close frame.
- **Second fix.** A model that tested the first found that a pause of the JVM closed valid WebSockets, and that the fragments of a message that had begun arrived for 33 s. A late check now gets 750 ms, and the guard shortens Tomcat's wait for the client's close frame. In that model's script, no valid WebSocket then closed, and fragments arrived for 2.8 s.
- **Third fix.** Tomcat notices that timeout only in a periodic task. The guard now suspends the WebSocket's reads before it sends the close frame, and closes the connection 500 ms later. An immediate close could reset the connection before the client has read the close code.
- **Other containers.** They upgrade without such a handler, so their WebSockets were checked only at the handshake. The filter now answers 501 to a handshake unless the application has Tomcat's implementation of WebSockets.
- **Rejected.** A handler of the filter's own cannot wrap Tomcat's, which needs the container's socket. Invalidating the HTTP session closes an authenticated WebSocket in every container, but signs the user out.
- **Limit.** No other container was available, so the test of the refusal uses Tomcat without its WebSockets. A container that runs its own upgrade before the filter still bypasses it. A pause of over 5 s that starts during a check can still close that WebSocket.
- **Cost.** Two checks a second for each open WebSocket. An outage of over 5 s closes it. In other containers, applications must exclude their WebSockets from the filter, and check in the endpoint.
- **Test.** `TestPackages` ("a WebSocket ends with its access", "a fragmented message ends with its access", "a WebSocket that cannot be guarded is refused"), and `WebSocketGuardTest` for the pause.
