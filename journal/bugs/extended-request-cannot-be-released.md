# An extended request could not be released an hour after its own end

- **Found by:** an independent model tester of the model.
- **Symptom:** the release got `PERMISSION_DENIED`, and the access continued.
- **Cause:** the request was retained by its own end.
- **Fix:** from format 4, an extended request exists for as long as its grant. Reclamation moves it to the grant's bucket.
- **Cost:** such requests stay stored for longer.
- **Tests:** `TestExtendedRequestIsRetainedWithItsGrant`.

The tester's script passes once its set-up runs [`confirm-disks` before `accept-time`](accepted-time-resumes-images.md), and gives that a `--tolerance`.
