# A withdrawn signing key had no end, and a restart lost the valid ones

An earlier model's review had listed both, and an independent model tester of the connectors reproduced them.

- **Symptom.** While the provider was unreachable, a replica trusted a withdrawn key indefinitely, and a restarted replica or check process verified no token.
- **Cause.** The keys were only in memory, and had no age.
- **Fix.** They are fetched every minute, and used for `oidc.max_key_age`, by default the promised 5 minutes. A file in the data directory holds them with the boot's ID and time, so a restart keeps their age, and a restored disk revives none.
  The cost is availability: by default, all tokens are refused from 4 to 5 minutes into an outage of the provider, or after a reboot in one. Before, they worked until their expiry.
- **Test.** `TestKeysSurviveARestartUntilTheirMaximumAge`.
