# A restore ignored an unreadable part with the newest entries

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** after a restart of `backup follow`, a restore from the bucket ended early without a warning if the newest part was unreadable, and a revoked grant allowed. No release had this bug.
- **Cause:** the first part after a restart starts at the first entry of its file, so its name sorts before the older parts. The search took any lexically later file as a bound of the damage.
- **Fix:** only an intact file that reaches the last index in the part's name bounds it. A file's own parts no longer bound its damage.
- **Test:** `TestDamageIsFinalUnlessAnIntactFileBoundsIt`.
