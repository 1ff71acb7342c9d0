# Any local process could query decisions through Traefik

An earlier model's review had listed it as open.

- **Symptom.** A request to the loopback entry point reached grantd with the checker's certificate.
- **Cause.** That router had no authentication.
- **Fix.** It requires a secret that the file's template generates at each load. A request in flight at a reload can get 404. Requiring the checker's own certificate failed with status 500, probably because Go's client offers only a certificate whose issuer the server names.
- **Test.** `TestTraefikAnswersNoOtherProcessOnItsInternalEntryPoint`.

A model that tested the fix measured those 404s: about 20 in 8 reloads under 16 clients. `GRANTD_TRAEFIK_SECRET` now keeps the secret stable. Without it they remain, because a template cannot read a file.
