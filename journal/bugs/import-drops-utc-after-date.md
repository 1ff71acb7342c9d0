# `import` dropped the zone of `2030-01-31 UTC`

- **Found by:** an independent model tester of the restore.
- **Symptom:** the date was read in the zone of `--time-zone`, up to 14 hours off.
- **Cause:** the pattern took `-31 UTC` for an offset, and gave only `-31` back.
- **Fix:** the suffix is captured and kept.
- **Cost:** a repeated import reads such a row as a new one.
- **Tests:** `TestDateKeepsItsUTCSuffix`.
