# One stalled response of the storage stopped all uploads

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a listing that stalled after its headers stopped the uploads without an error or an alert. A stalled download made `backup verify` hang.
- **Cause:** listings and downloads had no timeout, and only a returned error stopped the copied index.
- **Fix:** each fails after 30 s without progress. The copied index rises only by a report that follows an upload.
- **Test:** `TestEveryStalledReadFails`.
