# A replaced machine did not start if a token issuer had a `ca_file`

Found by a model that tested version 0.5.0.

**Symptom.** `node replace` and `node add` named no file of `token_issuers` or `service_account_issuers`, and the new replica exited. `doctor` compared those paths between nodes.

**Cause.** The commands had a list of sections with files, and the settings treated an array as one value.

**Fix.** Both commands and `doctor` look into arrays, and every `_file` within any section counts as an input.

**Test.** `TestSelectSettingsNamesTheFilesOfIssuers` and `TestIssuersMayDifferOnlyInTheirPaths`.
