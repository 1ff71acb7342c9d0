# The replay could not put a deny rule with a name that version 0.5.0 had accepted

- **Found by:** a model that read the changes since version 0.5.0.
- **Symptom:** `replay-audit` failed for a lost rule with white space or a comma in one action, so its other actions were not denied either. No release had this bug.
- **Cause:** the validation of new names also applied to the repeated put.
- **Fix:** until `accept-grants`, it does not apply to deny rules.
- **Cost:** a typing error in a rule that an operator puts with the recovery certificate is not refused.
- **Test:** `TestReplayPutsARuleWithNamesThatOnlyEarlierReleasesAccept`.
