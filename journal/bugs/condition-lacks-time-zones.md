# A condition that named a time zone never held in the container image

- **Found by:** a model that tested the policy features of version 0.5.0.
- **Symptom:** `getHours("Europe/Berlin")` failed with "unknown time zone" in an image that has only the binary.
- **Cause:** only the build for Windows embedded the time zone database.
- **Fix:** package `condition` embeds it, which also covers agents and `localcheck`. `condition put` refuses an unknown zone, and `Local`.
- **Cost:** about 400 KB in the binary. Go still prefers the machine's files, so machines with different versions of those can disagree after a country changes its rules. The manual says so.
- **Test:** `TestConditionsEmbedTheTimeZones`, `TestCallsThatCannotSucceedAreRefused`.
