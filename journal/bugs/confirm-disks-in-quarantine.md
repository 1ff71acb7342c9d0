# During a quarantine, confirm-disks said that no node waits

Found by an independent model tester of the recovery fixes.

- **Symptom.** After three reboots between `accept-data-loss` and `accept-grants`, the runbook's loop never ended.
- **Cause.** The nodes refuse the admin's certificate then, as they must, and the command took a refused status for one that does not wait.
- **Fix.** It reports the refusal, and names the flags for the recovery certificate. So does the runbook.
- **Cost.** None.
- **Test.** `TestConfirmDisksNamesTheRecoveryCertificateInAQuarantine`.
