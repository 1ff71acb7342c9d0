# A claim in another letter case replaced `exp`

- **Found by:** a model that followed other testers' leads on version 0.5.0.
- **Symptom:** a token that had expired an hour before was accepted, because its provider had also signed a later claim `EXP`.
- **Cause:** `encoding/json` matches a struct's fields without regard to case, in grantd and in go-oidc. `nbf`, `iat`, `aud`, `iss` and a service account's `sub` had the same fault.
- **Fix:** the registered claims are decoded with go-jose's decoder, which matches names exactly. The ID of a sign-out uses the same one.
- **Test:** `TestClaimInAnotherLetterCaseReplacesNoRegisteredOne`.
