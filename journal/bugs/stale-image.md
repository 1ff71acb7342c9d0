# An old MANIFEST under a running replica yielded a stale backup

- **Found by:** an independent model tester of storage.
- **Symptom:** `backup create` succeeded without an acknowledged revoke.
- **Cause:** Pebble's checkpoint copies the MANIFEST from the disk, and nothing compared the image with the applied index.
- **Fix:** the source reads the checkpoint while it sends it, and withholds the image's end unless its index and digest hold. The receiver compares the image with its request.
- **Cost:** a paced scan of the grants during each export.
- **Tests:** `TestExportDetectsAnEarlierManifest`, `TestReceiverRefusesAnImageThatPrecedesItsRequest`.
