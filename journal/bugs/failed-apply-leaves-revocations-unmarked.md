# On nodes of version 0.5.0, a failed `apply` left its own revocations without markers

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A run pruned a member, and the cluster then refused a nesting. After the file was reverted, the next run omitted the member as revoked by hand.
- **Cause.** [The markers](old-replica-lists-no-revocation-cause.md) of a run's own revocations were in its last step, which a failed run never reaches.
- **Fix.** After a refusal or an interruption, a run stores the markers of the revocations that have ended a record. A revocation that was not sent, or that matched nothing, gets none, so it cannot hide one by hand.
- **Still open.** A revocation with an unknown outcome gets no marker, like that of a killed run.
- **Test.** `TestFailedRunMarksOnlyItsOwnRevocationsAtAReplicaThatListsNoCauses`
- **Cost.** In format 5, a failed run sends one more write for each 256 revocations.
