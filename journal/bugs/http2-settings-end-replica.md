# Valid HTTP/2 frames without a credential ended a replica

Found by a model that tested version 0.5.0.

- **Symptom.** A client that changed `SETTINGS_HEADER_TABLE_SIZE` between its requests to the JSON port ended the replica within 0.2 s, with `fatal error: concurrent map writes`.
- **Cause.** The HTTP/2 server in `net/http` of Go 1.26 resizes the HPACK encoder on the connection's goroutine, while another goroutine encodes response headers with it.
- **Fix.** The JSON port uses the server of `golang.org/x/net/http2`, which defers the change until no frame is being written. An encoder table of one byte also hides the crash, but keeps the data race. No other port offers HTTP/2 through `net/http`.
- **Test.** `TestHeaderTableSizeChangesBetweenHTTP2Requests`, under the race detector
