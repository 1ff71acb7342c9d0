# A follower that continued a prefix never filled a gap in its audit archive

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** a machine was lost while the upload of one audit segment was slower than later ones. Its successor never uploaded that segment, although the voters had it.
- **Cause:** the new directory started with the bucket's last segment.
- **Fix:** it starts with the segment before the first gap among the last 1,000, and fetches the later records from the voters.
- **Cost:** a new directory reads up to 1,000 headers once. If the bucket has at most 1,000 segments and lacks the first, it uploads all older records that the voters still have.
- **Test:** `TestUpload`, "a new directory fills an audit gap".
