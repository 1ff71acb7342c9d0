# `backup verify --nodes-from` refused the backup of a dev cluster's check replica

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the error said that no present node has the signer's key.
- **Cause:** the dev cluster wrote the directory of a check replica, but did not add the node to `template.json`.
- **Fix:** it adds each check replica that it creates. For an existing dev cluster, any `grantd node` command does that.
- **Test:** `TestTemplateHasTheKeysOfCheckReplicas`.
