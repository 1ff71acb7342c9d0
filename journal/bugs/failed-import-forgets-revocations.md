# An import that failed before its first row forgot later revocations

- **Found by:** an independent model tester of the restore.
- **Symptom:** the resumed import created the row of a subject that was revoked in between.
- **Cause:** only a created row raised the import horizon.
- **Fix:** from format 4, the importer first sends `RecordImport`, which needs no clock. If that fails too, it says that revocations are not remembered.
- **Cost:** one write for each import.
- **Tests:** `TestAnnouncedImportRemembersRevocationsBeforeItsFirstRow`.

The tester's script passes with `--allow-unknown` in its set-up, which [the command now needs](misspelled-subject-exits-zero.md) for that subject.
