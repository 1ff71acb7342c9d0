# Unrelated grants to everyone made past lookups of resources fail

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** with over 131,071 live grants to everyone, every such lookup got `LIMIT_EXCEEDED`.
- **Cause:** the loader kept every grant of the subject's groups, whatever the lookup's `within`.
- **Fix:** it drops the grants that do not intersect `within`. The manual names the remaining limit.
- **Test:** `TestPastLookupSkipsGrantsToEveryoneOutsideItsPattern`.
