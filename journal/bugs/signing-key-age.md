# A withdrawn signing key had no end, and a restart lost the valid ones

An earlier model's review had listed both, and an independent model tester of the connectors reproduced them.

- **Symptom.** While the provider was unreachable, a replica trusted a withdrawn key indefinitely, and a restarted replica or check process verified no token.
- **Cause.** The keys were only in memory, and had no age.
- **Fix.** They are fetched every minute, and used for `oidc.max_key_age`, by default the promised 5 minutes. A file in the data directory holds them with the boot's ID and time, so a restart keeps their age, and a restored disk revives none.
  The cost is availability: by default, all tokens are refused from 4 to 5 minutes into an outage of the provider. Before, they worked until their expiry.
- **Reboots.** A reboot during an outage still lost the keys at once. The file now also has a lower bound of the fetch's time, from the replica's confirmed time bounds, so their age is known once the rebooted replica has such bounds again.
  Only the replica writes the file, and its check process reads it after each failed fetch. Fetching the keys from a peer was rejected, because it needs a protocol and trusts one peer's keys.
- **Test.** `TestKeysSurviveARestartUntilTheirMaximumAge`, `TestKeysSurviveARebootOnceTheClusterBoundsTheirAge`. `TestKnownIssueValidTokenIsRefusedDuringALongOutageOfTheProvider` is expected to fail.
