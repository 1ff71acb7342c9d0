# A delayed upload left a gap in the bucket's log

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the storage completed a failed request after its retry, which had the same name and more bytes. The bucket could not be restored until the file closed, and no alert fired.
- **Cause:** a part's name had only its offset, so different content had one name.
- **Fix:** the name has the indexes of the first and the last entry, so parts with one name have the same entries. Version 0.5.0 reads and deletes such parts, and this version those of 0.5.0.
- **Cost:** after a restart, the last log file is uploaded again from its start, which is at most about 8 MiB.
- **Test:** `TestUpload`, in `checkLateCompletion` and `checkPartsOfEarlierVersion`.
