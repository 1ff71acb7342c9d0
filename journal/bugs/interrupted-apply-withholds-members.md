# After a signal, `apply` took its own removals for revokes by hand

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A run that replaced 4,000 memberships got SIGINT. The next run omitted nearly all of them, so the group stayed without members.
- **Cause.** The signal canceled only the wait for the batches. The run then released the markers of the records that were still live, just before the cluster removed them. That release was itself [a fix](refused-apply-hides-a-revoke.md).
- **Fix.** A signal lets the batches in progress finish. After an unknown outcome, no marker is released.
- **Cost.** A signal ends a run only once its batches have a result, within the client's timeout.
- **Test.** `TestRemovalOfAnInterruptedApplyIsNoRevokeByHand`.
