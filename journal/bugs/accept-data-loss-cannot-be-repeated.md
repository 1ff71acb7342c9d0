# The runbook's loop around accept-data-loss never ended

Found by an independent model tester of the operator's tools.

- **Symptom.** After one attempt failed in the network, every further one refused to overwrite `recovery.key`.
- **Cause.** An attempt with an unknown outcome keeps its certificate, and the next one always issued another.
- **Fix.** The command uses the recovery certificate that it finds at `--output`. It succeeds if the cluster has accepted that one, and presents it again to a node that still asks for it. If the nodes ask for another, it renames the files and issues that.
- **Cost.** None.
- **Test.** `TestAcceptDataLossIsRepeatedAfterAnUnknownOutcome`.
