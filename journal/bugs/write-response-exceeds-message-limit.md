# A gRPC client got an error for a batch that had taken effect

Found by a model that reviewed the documented limits of version 0.5.0.

- **Symptom.** The response to a large batch exceeded the 4 MiB that a generated client accepts by default.
- **Cause.** Nothing bounded the response, and a server cannot see the limit of its client.
- **Fix.** Over gRPC, the last results lose their text and lists, and if necessary their records, until the response fits. They keep the outcome and are marked `abbreviated`.
  A client declares a higher limit in `grantd-max-response-bytes`, as the Go SDK does. A refusal by an estimate would also have refused batches whose results are small.
- **Test.** `TestResponseToWritesFitsTheClientsLimit`
- **Cost.** A new field and a new header. A client that has raised its limit must now declare it.
