# During a rotation of keys, the newest backup counted as possibly forged

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** between `node rotate` and `node retire-keys`, `backup verify` and `backup restore` refused the backup, and the follower took no other.
- **Cause:** `loadTrustedKeys` read the file's `nodes`, which have only the new key.
- **Fix:** it takes both keys from the file's trust record, if that entry has the key in `nodes`.
- **Test:** `TestBackupIsTrustedUntilTheKeyOfItsSignerIsRetired`.
