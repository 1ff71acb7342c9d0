# An upgrade made the running audit export unusable

- **Found by:** an independent model tester of the upgrade.
- **Symptom:** the second release's exporter dropped a new field, and the file no longer verified.
- **Cause:** the upgrade steps did not mention the exporter.
- **Fix:** the steps now upgrade it first.
- **Cost:** one step.
- **Rejected:** refusing old exporters, whose requests equal those of any other API client.
- **Tests:** none, because the defect is in a released binary.

The tester's script passes with `--any-end`, which [`audit verify` now needs](audit-verify-accepts-cut-export.md) without a last hash.
