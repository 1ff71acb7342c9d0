# Lookups ignored the reach in their context

- **Found by:** a model that tested the fix for [other spellings of a path](url-spelling-evades-deny-rule.md). No release had it.
- **Symptom:** `list-actions` with `grantd_url_root` listed an action that the check with that context denied.
- **Cause:** lookups select rules by the exact pattern.
- **Fix:** they refuse those keys, which describe one request.
- **Test:** `TestLookupRefusesAReach`.
