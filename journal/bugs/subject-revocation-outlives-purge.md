# A subject's revocation stayed stored after its grants were purged

- **Found by:** a model that compared the stores of replicas.
- **Symptom:** two keys remained until the expiry of the revoked grant, which can be centuries ahead, and replicas differed in them.
- **Cause:** a review before the purge filed the revocation under the bucket of that expiry.
- **Fix:** from format 6, the next review is due within one retry window.
- **Test:** `TestSubjectRevocationIsReclaimedAfterItsPurgedGrant`.
- **Cost:** one review an hour for each revocation whose grants await their purge.
