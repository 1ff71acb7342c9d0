# The command of version 0.6.0 could not accept a data loss at earlier nodes

Found by a model that tested the operator's tools of version 0.6.0 against nodes of versions 0.4.0 and 0.5.0.

- **Symptom.** `recover accept-data-loss` failed with "unknown field number", so the runbook's loop never ended. The manual says to upgrade the command before the nodes.
- **Cause.** The request had the directory's trust record and cluster ID, and earlier nodes refuse unknown fields.
- **Fix.** After that refusal, the command sends the node an empty request, as the earlier commands do.
- **Test.** `TestAcceptDataLossOmitsTheFieldsThatAnEarlierVersionRefuses`.
- **Cost.** One more call to each such node, which does not get the trust record.
