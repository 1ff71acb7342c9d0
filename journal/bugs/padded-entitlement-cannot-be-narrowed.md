# An entitlement with a padded name could not be narrowed

- **Found by:** the journal had admitted it.
- **Symptom:** every update was refused until that name was corrected.
- **Cause:** the rule for new names covered the whole definition.
- **Fix:** an update may keep the names that the entitlement has.
- **Cost:** none.
- **Tests:** `TestUpdateMayKeepButNotAddAPaddedName`.
