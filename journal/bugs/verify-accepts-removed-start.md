# `audit verify --complete` accepted an export without its start

- **Found by:** an independent model tester of the restore.
- **Symptom:** exit status 0 after the first lines were deleted.
- **Cause:** only gaps between records were refused.
- **Fix:** `--complete` requires record 1, or the preceding hash in `--previous-hash`.
- **Cost:** a script that verifies a later part must pass that hash.
- **Tests:** `TestCompleteExportNeedsItsStart`.

The tester's script passes with `--any-end` for its intact export, which [`audit verify` now needs](audit-verify-accepts-cut-export.md) without a last hash.
