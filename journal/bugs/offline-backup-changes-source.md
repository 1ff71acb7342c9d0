# A failed offline backup changed its source

- **Found by:** an independent model tester, from other products' bug reports.
- **Symptom:** after an attempt with one file missing, the complete directory counted as corrupt.
- **Cause:** the command opened the disk as a replica does, which supersedes damaged stores.
- **Fix:** it opens a copy in the temporary directory, with hard links to the tables where possible.
- **Cost:** space for the stores there, which the verification needed already.
- **Tests:** `TestOfflineBackupDoesNotChangeItsSource`.
