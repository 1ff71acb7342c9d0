# A test of the SDK failed when its fake replica restarted

Found by a model that ran the SDK's tests with the race detector on a busy machine.

- **Symptom.** `TestNoCheckFailsUnderRandomFaults` ended while its load still ran, and the resulting panic hid the message. That happened once.
- **Likely cause.** The only step that ends that test early is a restart that cannot listen on the replica's port. `grpc.Server.Stop` leaves the listener open if `Serve` has not started, and an outgoing connection can take an ephemeral port.
- **Fix.** The fake closes its listener itself, and reserves a port below the ephemeral range. The test's faults and assertions are unchanged.
