# A lookup without a page token was refused because of its page token

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** `FAILED_PRECONDITION` while another caller created an action set and granted through it.
- **Cause:** the time before a new set counted as a discarded version.
- **Fix:** a set that no grant names yet counts as empty before its first version. A first page that is outdated for another cause gets `LAGGING`.
- **Test:** `TestFirstLookupPageSucceedsAfterANewActionSet`, `TestLaterLookupPageIsCompleteOrRefusedAfterAnActionSetChangeAndARestart`.
