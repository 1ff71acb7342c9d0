# A later page omitted results after a condition was put again and the replica restarted

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the second page was empty and the last, without an error.
- **Cause:** the loaded version counted as the condition's first, so it seemed not to exist at the first page.
- **Fix:** a condition precedes every grant that names it, so a missing version always makes the page outdated. The caller gets `FAILED_PRECONDITION`.
- **Test:** `TestLookupOmitsNoSubjectAfterAConditionChangeAndARestart`.
