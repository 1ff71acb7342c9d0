# A deactivation with the path `/active` reported success

Found by an independent model tester of the connectors.

- **Symptom.** The response was 200, and the check still allowed.
- **Cause.** The path was ignored as an attribute that is not stored.
- **Fix.** A path whose first word is `active` or `members`, but that is not valid, gets 400 `invalidPath`. Other attributes are still not validated.
- **Test.** `TestMalformedPathIsRefused`
