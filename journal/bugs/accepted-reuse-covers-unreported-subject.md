# `--accept-reused-names` covered a subject that no run had reported

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** An admin gave the flag for one reported subject while another waited for `person confirm`. After `--new-hire`, a plain run gave that new hire the leaver's rights.
- **Cause.** The flag accepted the reuse of every declared subject, also of one whose items a run omits for another cause.
- **Fix.** A run with the flag first plans without it, and accepts only the reuses that this plan reports.
- **Test.** `TestAcceptanceOfReusedNamesCoversOnlyThoseThatARunReports`
- **Cost.** Such a run plans twice, in memory.
