# Behind Traefik, conditions saw 127.0.0.1 as every client's address

Found by a model that tested version 0.5.0.

- **Symptom.** With `ip:X-Real-IP`, a client of an excluded network was allowed, and one of a required network was refused.
- **Cause.** `forwardAuth` drops `X-Real-Ip`, and the internal entry point then set it to its own peer.
- **Fix.** The shipped file removes that header, so such a condition denies. The internal entry point no longer appends to `X-Forwarded-For`, which therefore has exactly the client's address.
- **Test.** `TestTraefikGivesConditionsOnlyTheAddressOfTheClient`.
