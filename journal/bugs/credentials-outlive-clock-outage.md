# No credential expired during a clock outage

An independent model tester of the connectors found it.

- **Symptom.** With three dead witnesses, an admin's token listed grants and added a node 10 s after its expiry.
- **Cause.** Without a clock, credentials were judged by the floor, which had stopped.
- **Fix.** Once the floor has stood for 2 s, a replica adds 99% of its monotonic time since it first saw that floor, and refuses credentials that end before the sum. Requiring a certificate instead
  would stop the revokes of valid tokens. A [later fix](restart-revives-expired-credential.md) covers restarts.
- **Test.** `TestCredentialExpiresWhileTheFloorStandsStill`.
