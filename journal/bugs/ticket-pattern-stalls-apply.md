# A requester stalled every revoke with an accepted ticket pattern

- **Found by:** a model that tested the bounds on conditions and ticket patterns.
- **Symptom:** a batch of requests for an entitlement with the pattern `^[\pL\pN ]{8,100}$` delayed revokes by 5 s.
- **Cause:** apply compiled the pattern for each request, which took 4 to 10 ms in the one-pass compiler. The meter counted only the justification's bytes, so the leader never learned that cost.
- **Fix:** an optional prefix keeps the one-pass compiler from running, and changes no result. The meter and the leader's estimate count the pattern's classes, ranges and instructions.
  A cache would not do, because an issuer can have thousands of entitlements.
- **Test:** `TestCostlyTicketPatternIsChargedToItsRequester`.
