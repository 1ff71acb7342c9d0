# The Python, TypeScript and Java middleware let work continue after a revoke

Found by a model's review of the project's own limits.

- **Symptom.** A streaming response or a WebSocket outlived its grant without limit.
- **Cause.** The middleware checked only at the start of a request.
- **Fix.** It repeats the check every 500 ms. A denial ends the request. An allow holds for 5 s while grantd cannot decide, but at most 750 ms beyond its expiry, in which another grant can take over. Java checks within reads and writes, because a servlet's thread cannot be canceled safely.
- **Second fix.** A model that tested the first found that one call for each request saturated a Python service with 5,000 streams, and that a blocked event loop ended all its requests. The checks are now batched, and a request ends without a denial only after four ticks without an allow. In Java, forms and uploads are guarded too.
- **Cost.** Two checks a second for each request that takes over 500 ms. An outage of over 5 s now ends such requests. Java's WebSockets [needed a further fix](java-websocket-outlives-revoke.md). [A truncated response can look complete](truncated-response-looks-complete.md).
- **Test.** `TestPackages` ("a response ends with its access"), and `test_revoke_cancels_the_app`.
