# A damaged file of the follower destroyed its intact object

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after one wrong bit in the header of a local audit segment, the follower deleted the intact object and never fetched the records again. A truncated `grantd.backup` replaced the intact one, and no new backup was taken.
- **Cause:** the uploader took every rejected segment for an abandoned one, and every object of another size for a missing one. It verified nothing that it uploaded, and deleted the parts of a log file once any object had the name of that file.
- **Fix:** each file is verified before its upload. An object is replaced only by a verified file that contains it, and a part is deleted only if the whole object has its last entry intact. Only the object that equals an intact rejected segment is moved away. The follower verifies its newest generation at its start and after an upload finds damage, and takes a new backup if necessary. It fetches damaged audit records again.
- **Cost:** each start reads the newest generation once, and each upload decodes its file.
- **Test:** `TestUpload` crosses each kind of file with a wrong bit, a truncation and a loss, before and after its upload. `TestFollowReplacesADamagedGeneration` and `TestFollowFetchesTheAuditRecordsThatItsCopyLacks`.
