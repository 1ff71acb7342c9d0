# An asynchronous servlet's redirect reached the client after the revoke

Found by a model that tested the clients of version 0.6.0.

- **Symptom.** The status 303 and its `Location` arrived 3.4 s after a revoke.
- **Cause.** The filter checked only in the writes of a body, and when a synchronous servlet returned.
- **Fix.** It also checks when the servlet sets the status, a header or a cookie. A response that has not been sent is then replaced by the refusal. A first version threw there, and the servlet never completed.
- **Undone.** A proxy of the `AsyncContext` also checked in `complete`. A model that tested it found that it did not equal the container's context, so servlets could not remove it from their lists of subscribers.
- **Test.** `TestPackages` ("an asynchronous redirect ends with its access")
