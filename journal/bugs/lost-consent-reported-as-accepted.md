# accept-data-loss succeeded although its consent was lost

Found by an independent model tester of the recovery fixes.

- **Symptom.** The consenting node was down for over a minute, or the command was interrupted. It exited with 0, and the runbook's next loop never ended.
- **Cause.** The end of its wait counted as success.
- **Fix.** It fails and keeps the certificate, with which a repetition continues.
- **Cost.** A cold start of over a minute needs that repetition too.
- **Test.** `TestWaitForTheColdStartFailsWithoutOne`.
