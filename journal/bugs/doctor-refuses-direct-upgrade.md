# Doctor reported a skipped release during a supported upgrade

Found by an independent model tester of the operator's tools.

- **Symptom.** The direct upgrade from the second release gave the critical finding `skipped_release`.
- **Cause.** The rule compared each format with the newest, although only the first release's messages are refused.
- **Fix.** It applies only to format 1.
- **Cost.** None.
- **Test.** `TestDiagnoseWhatADevClusterCannotInject`.
