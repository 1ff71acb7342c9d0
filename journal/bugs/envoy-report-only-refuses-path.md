# In report-only mode, the Envoy adapter refused a path with `!`

- **Found by:** a model that tested the clients of version 0.5.0.
- **Symptom:** without raw headers, `/wiki/Yahoo!` got 403, although every request must pass in that mode.
- **Cause:** the adapter refused the ambiguous path before it read the mode.
- **Fix:** the request passes, with the reported reason `INVALID_ARGUMENT`.
- **Test:** `TestAmbiguousPathPassesInReportOnlyMode`.
