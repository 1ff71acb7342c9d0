# A new node's directory lacked the files of SCIM and the webhook, without notice

- **Found by:** an independent model tester of upgrades.
- **Symptom:** after `node replace`, `serve` exited because `scim.token` was missing.
- **Cause:** the command named only the files of `oidc` as those to copy.
- **Fix:** it names those of `scim` and `webhook` too. They are secrets, which no node sends.
- **Cost:** none.
- **Tests:** `TestSelectSettingsNamesEveryFileThatANewNodeLacks`.
