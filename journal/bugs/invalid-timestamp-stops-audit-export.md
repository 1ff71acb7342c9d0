# One refused write stopped every audit export

- **Found by:** independent model testers of the restore and of the model.
- **Symptom:** a caller without a role sent `UpdateEntitlement` with an out-of-range `author.credential_expires_at`. Every later export, and every JSON page
  with the event, failed.
- **Cause:** validation listed the fields that an operation uses. The audit log stores the write as it was sent, and protojson refuses the value.
- **Fix:** `ValidateWriteFields` walks every field before the proposal. A record that exists already is exported with `encoded_write`, which the decoder
  restores before it hashes, and compares with the visible `write`.
- **Cost:** one reflective walk for each write on the receiving replica; not measured.
- **Rejected:** a check in the gRPC codec, which the console and SCIM do not pass through.
- **Tests:** `TestIgnoredFieldsOfAWriteAreValidated`, `TestWriteWithAnInvalidTimestampIsExportedAndVerified`.
