# Watches took all streams of a connection

Found by an independent model tester of the clients.

- **Symptom.** Of 1,100 watches through one agent, 76 hung, and its revokes took 300 ms longer.
- **Cause.** Watches and calls share a connection with 1,024 streams.
- **Fix.** A client opens at most 768 watches on one replica, and further ones on the next.
- **Test.** `TestWatchesLeaveStreamsForOtherCalls`
