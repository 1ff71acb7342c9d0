# A restored node widened an authority's scope again

An earlier model's review had listed it, and an independent model tester of the connectors reproduced it.

- **Symptom.** After a partner's authority was narrowed on all nodes and one of them was restored, that authority's `user:admin` was an admin through it.
- **Cause.** The scope was only in `ca_file`.
- **Fix.** From format 4, each voter keeps a record of its file's lines in the replicated state. Authentication, also in apply, refuses a caller that three records exclude. The file still adds trust and the log only removes it,
  so equal files refuse nobody, and a cluster without lines writes nothing. The refusal is retryable, because another node may accept that caller without a group.
  The tester's script expects status 401, so a copy that expects 503 and this message was run.
  The first version recorded only while the node was ready. An independent model tester showed that a scope widened in a clock outage then blocked revokes, so a leader now suffices.
- **Rejected.** "The newest edit wins" cannot tell an edit from a restore. A command that narrows permanently would be a second step that can be forgotten.
- **Cost.** A wider scope waits for the third voter's record. Until then, a caller with a newly permitted group gets `RECOVERING` at the nodes that have the new file.
- **Limits.** The recovery subjects follow the file alone, because no record can change without a quorum. Removing an authority, or all its subject lines, still needs `authority retire`.
- **Test.** `TestRestoredCAFileWidensNoScope` and `TestScopeAppliesEverywhereWhileThreeVotersRecordIt`.

Version 0.5.0 also keeps a removed authority refused: see [the trust record](../decisions/trust-record.md).
