# Behind Traefik, a paused replica cost every request 10 s

An independent model tester of the connectors found it.

- **Symptom.** Once its open connection was used up, each request took 10 s until the replica resumed.
- **Cause.** None of Traefik's configurable timeouts covers the TLS handshake.
- **Fix.** The first replica has a health check, so only the requests of the first 2 s can wait that long. The second has none, so that it is used as soon as it recovers.
- **Test.** `TestTraefikStopsUsingAReplicaThatCompletesNoHandshake`.
