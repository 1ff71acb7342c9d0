# The Go middleware delivered a header that was written after a revoke

Found by a model that tested version 0.5.0.

- **Symptom.** Over HTTP/1.0, the user got a complete redirect to a signed URL 3 s after the revoke. The gRPC interceptors passed on headers and trailers too.
- **Cause.** `WriteHeader` was not guarded, and `Hijack` flushes the header before the reset.
- **Fix.** Headers and trailers are dropped once the session has a refusal. A call's context returns gRPC's own stream until then, because `grpc.SetSendCompressor` accepts no wrapper.
- **Test.** `TestResponseHeaderAfterARevokeIsIgnored`, `TestMetadataAfterARevokeIsIgnored`.
