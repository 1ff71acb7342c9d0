# A JSON watch with a chunked body, or one over 1 KiB, panicked

Found by a model that tested version 0.5.0.

- **Symptom.** `POST /v1/watch` answered `503 RECOVERING` to a client without `Content-Length`, and to a filter with a long resource.
- **Cause.** `serveJSONWatch` read the body with the HTTP request's own context, which lacks the `admission.Request` that a larger body is charged to.
- **Fix.** It passes the handler's context, as the added routes do.
- **Test.** `TestJSONWatchAcceptsLongAndChunkedBodies`
