# Users got 404 while Traefik reloaded its configuration

An independent model tester of the server's fixes found it. It was a regression of [the secret on the internal entry point](traefik-internal-entry-point.md).

- **Symptom.** About 20 requests of users with a grant got 404 in 8 reloads, unless `GRANTD_TRAEFIK_SECRET` was set.
- **Cause.** Without the variable, each load generated another secret, and requests in progress presented the previous one.
- **Fix.** The file requires the variable, with at least 16 characters. Traefik otherwise refuses the file, and logs why. A template can neither read a file nor keep a value between loads, so no default is both secret and stable.
- **Cost.** One more step of the set-up. The tester's scripts need the variable in their environment.
- **Test.** `TestTraefikRefusesItsConfigurationWithoutASecret`. `TestTraefikAnswersNoOtherProcessOnItsInternalEntryPoint` tries the empty password again.
