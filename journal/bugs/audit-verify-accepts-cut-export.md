# `audit verify` accepted a cut or recomputed export by default

- **Found by:** a model that read the manual.
- **Symptom:** without `--last-hash`, it printed "Intact records" and exited with 0.
- **Cause:** every prefix of a hash chain is a valid chain, and anyone can compute one.
- **Fix:** it fails unless it has `--last-hash` or the waiver `--any-end`. The manual's command already had the former.
- **Cost:** an upgrade step for scripts without the hash. A missing start still needs `--complete`, because retention removes the same records.
- **Test:** `TestCutExportIsNotVerifiedByDefault`.
