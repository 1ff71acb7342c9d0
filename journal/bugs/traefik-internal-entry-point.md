# Any local process could query decisions through Traefik

An earlier model's review had listed it as open.

- **Symptom.** A request to the loopback entry point reached grantd with the checker's certificate.
- **Cause.** That router had no authentication.
- **Fix.** It requires a secret from Traefik's environment. Generating it at each load [failed requests](traefik-reload-refuses-users.md). Requiring the checker's own certificate failed with status 500, probably because Go's client offers only a certificate whose issuer the server names.
- **Cost.** Users must update their configuration.
- **Test.** `TestTraefikAnswersNoOtherProcessOnItsInternalEntryPoint`.
