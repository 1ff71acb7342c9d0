# `confirm-disks --archive` ignored damage

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** one wrong bit in the last file of the archive hid a later revoke. The command confirmed restored disks, and the revoked grant allowed.
- **Cause:** `FindNewestHeader` read only the intact start of each file, and ignored its damage.
- **Fix:** it fails for the same damage as a restore: that which no later file or generation bounds.
- **Test:** `TestNewestHeaderIsUnknownAfterFinalDamage`.
