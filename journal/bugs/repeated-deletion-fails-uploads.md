# A repeated deletion failed without end on some storage

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after one lost reply, the follower repeated a deletion forever, and the copied index stopped.
- **Cause:** Google Cloud Storage answers 404 for an absent object, and Amazon S3 answers 204.
- **Fix:** `DeleteObject` accepts both.
- **Test:** `TestErrorResponses`.
