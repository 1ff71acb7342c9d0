# Five ordinary files were refused without their cause

- **Found by:** an independent model tester of file variants.
- **Symptom:** a batch in UTF-16 or as a JSON array, an empty or UTF-16 configuration, and memberships without a `group` column.
- **Cause:** they reached the JSON decoder or the rule for grants.
- **Fix:** UTF-16 with a byte order mark is decoded, and the others name their cause.
- **Cost:** none.
- **Tests:** `TestFileVariantsAreReadOrRefusedWithTheirCause`.
