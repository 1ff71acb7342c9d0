# A hijacked connection outlived its revoke

Found by a model that read the manual, the journal and the tests.

- **Symptom.** It still sent 8 s later. So did a handler that set its own deadline, or whose writer had no `Unwrap`.
- **Cause.** The middleware only set deadlines, and its session ended with the handler.
- **Fix.** It wraps the writer and the body. A hijack extends the session until the connection is closed, and the session's end closes it.
- **Cost.** A response cannot use `sendfile`, and a hijacked connection is no `*tls.Conn`.
- **Remains.** Forward-auth proxies and Kubernetes ask once, and grantd is not in their data path. `TestKnownIssueProxiedDownloadOutlivesItsRevoke` and `TestKnownIssueKubernetesWatchOutlivesItsRevoke` show that, and that the next request is refused.
- **Test.** `TestRevokeClosesAHijackedConnectionAfterItsHandlerHasReturned`, `TestRevokeBreaksTheResponseOfAnyHandler`
