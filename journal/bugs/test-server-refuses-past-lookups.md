# The test server refused past lookups an hour after a removal

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** every lookup of a time after a removal that cascades got `FAILED_PRECONDITION`.
- **Cause:** it had no audit archive, and the state shows what a removal ended for only an hour.
- **Fix:** it seals its records into an archive in memory before its time advances that far.
- **Test:** `TestPastLookupIsAnsweredLongAfterARemovalThatCascades`.
- **Cost:** the test server keeps its whole audit log in memory, compressed.
