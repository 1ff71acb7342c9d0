# The follower refused its own prefix after its newest generation was moved away

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** if that generation was lost while `backup follow --upload` was stopped, and an older one remained, every start failed with "is from another directory".
- **Cause:** the directory had no record of that generation, so the bucket's copy looked like that of a second writer.
- **Fix:** the file `last-generation` has the highest number that the directory has used. If that generation is missing, the follower takes a backup with the next number, and then uploads.
- **Rejected:** adopting any higher number of the same history would let a replaced directory take the prefix from its successor.
- **Test:** `TestUpload`, scenario "a generation is deleted between two runs".
