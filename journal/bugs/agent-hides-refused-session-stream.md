# An agent hid the refusal of a session stream

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** while the replicas ran version 0.4.0, valid and revoked sessions through an upgraded agent all ended after 5 s.
- **Cause:** the agent reported `UNREACHABLE`, so its caller did not use checks instead.
- **Fix:** `ForwardSessionStream` returns the refusal that a replica sent. A caller now also checks its sessions after any other failure.
- **Test:** `TestGatewayPassesOnTheRefusalOfASessionStream`.
