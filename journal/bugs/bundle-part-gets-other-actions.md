# A request for one part of a bundle got another part's actions

- **Found by:** an independent model tester of the connectors and elevation.
- **Symptom:** under `read db/**` and `write db/orders/**`, a request for `db/orders/**` got `read`.
- **Cause:** the default actions were those of the first covering part.
- **Fix:** from format 4 they are those of the narrowest. The console's form has the same rule. Of parts that only overlap, the first still wins.
- **Cost:** up to three comparisons of patterns for each of at most 16 parts.
- **Test:** `TestRequestForAPartDefaultsToTheNarrowestPart`.
